package io.bumpless.engine.binding;

import io.bumpless.engine.loader.support.Meter;
import io.bumpless.engine.memory.GrowthGuard;
import io.bumpless.engine.memory.Words;
import io.bumpless.engine.state.StoredTable;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.sdk.Table;
import java.util.Objects;

/** A component's {@link Table}: checks each access, and passes writes through the barrier. */
final class TableHandle implements Table {
  private final BoundComponent owner;
  private final int tableIndex;
  private final TableLayout layout;
  private final int recordBytes;

  TableHandle(BoundComponent owner, int tableIndex, TableLayout layout) {
    this.owner = owner;
    this.tableIndex = tableIndex;
    this.layout = layout;
    recordBytes = layout.recordBytes();
  }

  @Override
  public int getRecordBytes() {
    return recordBytes;
  }

  @Override
  public boolean isPresent() {
    return tableIndex < owner.getBoundTables().getLayout().getTables().size();
  }

  @Override
  public long getRecordCount() {
    return layout.isGrowable() ? getTable().getRecordCount() : layout.maxRecordCount();
  }

  @Override
  public long grow(long addedRecordCount) {
    StoredTable table = getTable();
    long recordCount = table.getRecordCount();
    if (addedRecordCount < 0 || addedRecordCount > layout.maxRecordCount() - recordCount) {
      throw new IllegalStateException(
          "table %s has %s of at most %s records; cannot add %s"
              .formatted(layout.name(), recordCount, layout.maxRecordCount(), addedRecordCount));
    }
    GrowthGuard.SYSTEM.checkGrowth(
        owner.getDefinition(),
        layout.name(),
        owner.getStepTick(),
        table.getSizeBytes(),
        table.getSizeBytes() + addedRecordCount * recordBytes);
    // A migration must convert the new records, also those that stay zero.
    prepareWrite(table.getSizeBytes(), addedRecordCount * recordBytes);
    table.setRecordCount(recordCount + addedRecordCount);
    Meter.chargeCopy((int) (addedRecordCount * recordBytes / Long.BYTES));
    return recordCount;
  }

  @Override
  public int getInt(long index, int offset) {
    StoredTable table = getTable();
    return (int) read(table.getWords(), locate(table, index, offset, Integer.BYTES), Integer.SIZE);
  }

  @Override
  public void setInt(long index, int offset, int value) {
    StoredTable table = getTable();
    long position = locate(table, index, offset, Integer.BYTES);
    prepareWrite(position, Integer.BYTES);
    write(table.getWords(), position, Integer.SIZE, Integer.toUnsignedLong(value));
  }

  @Override
  public long getLong(long index, int offset) {
    StoredTable table = getTable();
    return read(table.getWords(), locate(table, index, offset, Long.BYTES), Long.SIZE);
  }

  @Override
  public void setLong(long index, int offset, long value) {
    StoredTable table = getTable();
    long position = locate(table, index, offset, Long.BYTES);
    prepareWrite(position, Long.BYTES);
    write(table.getWords(), position, Long.SIZE, value);
  }

  @Override
  public void getLongs(long index, int offset, long[] target, int targetIndex, int count) {
    Objects.checkFromIndexSize(targetIndex, count, target.length);
    long position = locateRange(index, offset, count);
    Words words = getTable().getWords();
    if (position % Long.BYTES == 0) {
      words.copyTo(position / Long.BYTES, target, targetIndex, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      target[targetIndex + i] = read(words, position + (long) i * Long.BYTES, Long.SIZE);
    }
  }

  @Override
  public void setLongs(long index, int offset, long[] source, int sourceIndex, int count) {
    Objects.checkFromIndexSize(sourceIndex, count, source.length);
    long position = locateRange(index, offset, count);
    prepareWrite(position, (long) count * Long.BYTES);
    Words words = getTable().getWords();
    if (position % Long.BYTES == 0) {
      words.copyFrom(position / Long.BYTES, source, sourceIndex, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      write(words, position + (long) i * Long.BYTES, Long.SIZE, source[sourceIndex + i]);
    }
  }

  @Override
  public void getDoubles(long index, int offset, double[] target, int targetIndex, int count) {
    Objects.checkFromIndexSize(targetIndex, count, target.length);
    long position = locateRange(index, offset, count);
    Words words = getTable().getWords();
    for (int i = 0; i < count; i++) {
      long bits = read(words, position + (long) i * Double.BYTES, Long.SIZE);
      target[targetIndex + i] = Double.longBitsToDouble(bits);
    }
  }

  @Override
  public void setDoubles(long index, int offset, double[] source, int sourceIndex, int count) {
    Objects.checkFromIndexSize(sourceIndex, count, source.length);
    long position = locateRange(index, offset, count);
    prepareWrite(position, (long) count * Double.BYTES);
    Words words = getTable().getWords();
    for (int i = 0; i < count; i++) {
      long bits = Double.doubleToLongBits(source[sourceIndex + i]);
      write(words, position + (long) i * Double.BYTES, Long.SIZE, bits);
    }
  }

  private StoredTable getTable() {
    return owner.getBoundTables().getTable(tableIndex);
  }

  /** Returns the byte position of a field in the table. */
  private long locate(StoredTable table, long index, int offset, int fieldBytes) {
    boolean isInTable = index >= 0 && index < table.getRecordCount();
    if (!isInTable || offset < 0 || offset > recordBytes - fieldBytes) {
      throw createBoundsException(index, offset, fieldBytes);
    }
    return index * recordBytes + offset;
  }

  /** Checks a bulk access of {@code count} words, and charges it to the execution budget. */
  private long locateRange(long index, int offset, int count) {
    if (count == 0) {
      return 0;
    }
    StoredTable table = getTable();
    long position = locate(table, index, offset, 1);
    long sizeBytes = (long) count * Long.BYTES;
    if (position + sizeBytes > table.getSizeBytes()) {
      throw createBoundsException(index, offset, sizeBytes);
    }
    Meter.chargeCopy(count);
    return position;
  }

  private IndexOutOfBoundsException createBoundsException(long index, int offset, long sizeBytes) {
    return new IndexOutOfBoundsException(
        "%s bytes at index=%s, offset=%s are outside table %s of %s records of %s bytes"
            .formatted(sizeBytes, index, offset, layout.name(), getRecordCount(), recordBytes));
  }

  private void prepareWrite(long position, long sizeBytes) {
    long wordIndex = position / Long.BYTES;
    long wordCount = Words.countWords(position + sizeBytes) - wordIndex;
    owner.getBoundTables().prepareWrite(tableIndex, wordIndex, wordCount);
  }

  /** Returns a field that may span two words, in the low {@code bitCount} bits. */
  private static long read(Words words, long position, int bitCount) {
    long wordIndex = position >>> 3;
    int shift = (int) (position & 7) * Byte.SIZE;
    long low = words.get(wordIndex) >>> shift;
    return shift + bitCount <= Long.SIZE
        ? low
        : low | (words.get(wordIndex + 1) << (Long.SIZE - shift));
  }

  private static void write(Words words, long position, int bitCount, long bits) {
    long wordIndex = position >>> 3;
    int shift = (int) (position & 7) * Byte.SIZE;
    if (shift == 0 && bitCount == Long.SIZE) {
      words.set(wordIndex, bits);
      return;
    }
    long mask = -1L >>> (Long.SIZE - bitCount);
    words.set(wordIndex, (words.get(wordIndex) & ~(mask << shift)) | (bits << shift));
    if (shift + bitCount > Long.SIZE) {
      int writtenBits = Long.SIZE - shift;
      long kept = words.get(wordIndex + 1) & ~(mask >>> writtenBits);
      words.set(wordIndex + 1, kept | (bits >>> writtenBits));
    }
  }
}
