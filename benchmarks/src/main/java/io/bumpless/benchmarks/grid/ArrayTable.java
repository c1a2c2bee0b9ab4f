package io.bumpless.benchmarks.grid;

import io.bumpless.sdk.Table;

/** A fixed-size table in a heap array, with no undo log, snapshots or record checks. */
record ArrayTable(long[] words, int recordWordCount) implements Table {
  static ArrayTable allocateTable(int recordBytes, long recordCount) {
    int recordWordCount = Math.ceilDiv(recordBytes, Long.BYTES);
    return new ArrayTable(
        new long[Math.toIntExact(recordWordCount * recordCount)], recordWordCount);
  }

  @Override
  public int getRecordBytes() {
    return recordWordCount * Long.BYTES;
  }

  @Override
  public long getRecordCount() {
    return words.length / recordWordCount;
  }

  @Override
  public long grow(long addedRecordCount) {
    throw new UnsupportedOperationException("an ArrayTable has a fixed record count");
  }

  @Override
  public int getInt(long index, int offset) {
    return (int) (getLong(index, offset) >>> getBitOffset(offset));
  }

  @Override
  public void setInt(long index, int offset, int value) {
    words[getWordIndex(index, offset)] ^=
        Integer.toUnsignedLong(getInt(index, offset) ^ value) << getBitOffset(offset);
  }

  @Override
  public long getLong(long index, int offset) {
    return words[getWordIndex(index, offset)];
  }

  @Override
  public void setLong(long index, int offset, long value) {
    words[getWordIndex(index, offset)] = value;
  }

  @Override
  public void getLongs(long index, int offset, long[] target, int targetIndex, int count) {
    System.arraycopy(words, getWordIndex(index, offset), target, targetIndex, count);
  }

  @Override
  public void setLongs(long index, int offset, long[] source, int sourceIndex, int count) {
    System.arraycopy(source, sourceIndex, words, getWordIndex(index, offset), count);
  }

  @Override
  public void getDoubles(long index, int offset, double[] target, int targetIndex, int count) {
    for (int valueIndex = 0; valueIndex < count; valueIndex++) {
      target[targetIndex + valueIndex] = getDouble(index, offset + valueIndex * Double.BYTES);
    }
  }

  @Override
  public void setDoubles(long index, int offset, double[] source, int sourceIndex, int count) {
    for (int valueIndex = 0; valueIndex < count; valueIndex++) {
      setDouble(index, offset + valueIndex * Double.BYTES, source[sourceIndex + valueIndex]);
    }
  }

  private int getWordIndex(long index, int offset) {
    return (int) index * recordWordCount + offset / Long.BYTES;
  }

  private static int getBitOffset(int offset) {
    return (offset % Long.BYTES) * Byte.SIZE;
  }
}
