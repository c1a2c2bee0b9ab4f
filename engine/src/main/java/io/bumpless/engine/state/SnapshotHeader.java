package io.bumpless.engine.state;

import io.bumpless.model.HeldValue;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * The start of a snapshot. The records of each table follow it, in order and without padding. It
 * holds a magic number, a version, its own size, the fields below and a CRC-32, big-endian. Version
 * 1 has a CRC-32C, and lacks {@code historyHash}, which is then 0. The {@code heldValues} fill the
 * space between the tables and the checksum.
 */
public record SnapshotHeader(
    StateLayout layout,
    long[] recordCounts,
    Backoff backoff,
    long historyHash,
    SortedMap<String, HeldValue> heldValues) {
  /** The bytes that {@link #decodeSize} needs. */
  public static final int PREFIX_BYTES = 3 * Integer.BYTES;

  private static final int MAGIC = 0x42535441; // "BSTA"
  private static final int VERSION = 2;
  private static final int MAX_SIZE_BYTES = 1 << 30;
  private static final int MAX_FIXED_FIELD_BYTES = 56;
  private static final int MAX_BYTES_PER_CHARACTER = 3;

  /** Creates the header of a state without held values. */
  public SnapshotHeader(
      StateLayout layout, long[] recordCounts, Backoff backoff, long historyHash) {
    this(layout, recordCounts, backoff, historyHash, Collections.emptySortedMap());
  }

  public byte[] encode() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            MAX_FIXED_FIELD_BYTES * (1 + recordCounts.length)
                + MAX_BYTES_PER_CHARACTER * layout.toString().length()
                + countMaxHeldBytes());
    buffer.putInt(MAGIC).putInt(VERSION).putInt(0);
    buffer.putLong(backoff.definitionHash()).putInt(backoff.exhaustionCount());
    buffer.putLong(backoff.resumeTick()).putLong(historyHash);
    putString(buffer, layout.getFormat());
    buffer.putInt(recordCounts.length);
    for (int i = 0; i < recordCounts.length; i++) {
      TableLayout table = layout.getTables().get(i);
      putString(buffer, table.name());
      buffer.putInt(table.recordBytes()).putLong(table.maxRecordCount());
      buffer.put((byte) (table.isGrowable() ? 1 : 0)).putLong(recordCounts[i]);
    }
    heldValues.forEach(
        (name, held) -> {
          putString(buffer, name);
          buffer.putLong(held.originTick()).putInt(held.payload().length).put(held.payload());
        });
    buffer.putInt(PREFIX_BYTES - Integer.BYTES, buffer.position() + Integer.BYTES);
    byte[] bytes = new byte[buffer.position() + Integer.BYTES];
    buffer.get(0, bytes);
    ByteBuffer.wrap(bytes).putInt(buffer.position(), computeChecksum(bytes));
    return bytes;
  }

  /** Returns the size of the header that starts with {@code prefix}. */
  public static int decodeSize(byte[] prefix) {
    ByteBuffer buffer = ByteBuffer.wrap(prefix);
    if (buffer.getInt() != MAGIC) {
      throw new IllegalArgumentException("the magic number is wrong");
    }
    int version = buffer.getInt();
    if (version < 1 || version > VERSION) {
      throw new IllegalArgumentException(
          "it has version " + version + ", and this node reads versions 1 to " + VERSION);
    }
    int sizeBytes = buffer.getInt();
    if (sizeBytes <= PREFIX_BYTES || sizeBytes > MAX_SIZE_BYTES) {
      throw new IllegalArgumentException("the header size " + sizeBytes + " is out of range");
    }
    return sizeBytes;
  }

  public static SnapshotHeader decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).position(PREFIX_BYTES);
    if (buffer.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
      throw new IllegalArgumentException("the header checksum is wrong");
    }
    Backoff backoff = new Backoff(buffer.getLong(), buffer.getInt(), buffer.getLong());
    long historyHash = buffer.getInt(Integer.BYTES) == 1 ? 0 : buffer.getLong();
    String format = getString(buffer);
    long[] recordCounts = new long[Objects.checkIndex(buffer.getInt(), bytes.length)];
    List<TableLayout> tables = new ArrayList<>();
    for (int i = 0; i < recordCounts.length; i++) {
      TableLayout table =
          new TableLayout(getString(buffer), buffer.getInt(), buffer.getLong(), buffer.get() != 0);
      tables.add(table);
      recordCounts[i] = buffer.getLong();
      Objects.checkFromToIndex(
          table.getInitialRecordCount(), recordCounts[i], table.maxRecordCount());
    }
    return new SnapshotHeader(
        new StateLayout(format, tables), recordCounts, backoff, historyHash, getHeldValues(buffer));
  }

  /** Returns the size of the records that follow the header. */
  public long getBodyBytes() {
    long sizeBytes = 0;
    for (int i = 0; i < recordCounts.length; i++) {
      sizeBytes += recordCounts[i] * layout.getTables().get(i).recordBytes();
    }
    return sizeBytes;
  }

  /**
   * Returns the checksum of {@code header} without its last field. A snapshot's digest is built on
   * CRC-32C, in which an embedded CRC-32C would leave only 16 bits of the header's differences.
   */
  private static int computeChecksum(byte[] header) {
    Checksum checksum =
        ByteBuffer.wrap(header).getInt(Integer.BYTES) == 1 ? new CRC32C() : new CRC32();
    checksum.update(header, 0, header.length - Integer.BYTES);
    return (int) checksum.getValue();
  }

  private int countMaxHeldBytes() {
    int sizeBytes = 0;
    for (Map.Entry<String, HeldValue> held : heldValues.entrySet()) {
      sizeBytes +=
          MAX_FIXED_FIELD_BYTES
              + MAX_BYTES_PER_CHARACTER * held.getKey().length()
              + held.getValue().payload().length;
    }
    return sizeBytes;
  }

  private static SortedMap<String, HeldValue> getHeldValues(ByteBuffer buffer) {
    SortedMap<String, HeldValue> heldValues = new TreeMap<>();
    while (buffer.remaining() > Integer.BYTES) {
      String name = getString(buffer);
      long originTick = buffer.getLong();
      byte[] payload = new byte[Objects.checkIndex(buffer.getInt(), buffer.capacity())];
      buffer.get(payload);
      heldValues.put(name, new HeldValue(originTick, payload));
    }
    return heldValues.isEmpty() ? Collections.emptySortedMap() : heldValues;
  }

  private static void putString(ByteBuffer buffer, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    buffer.putShort((short) bytes.length).put(bytes);
  }

  private static String getString(ByteBuffer buffer) {
    byte[] bytes = new byte[Short.toUnsignedInt(buffer.getShort())];
    buffer.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
