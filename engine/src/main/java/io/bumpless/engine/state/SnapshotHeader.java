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
 * 1 has a CRC-32C, and lacks {@code historyHash}, which is then 0. If there are {@code heldValues}
 * or {@code pendingOutputs}, the count of the former and then both follow the tables.
 */
public record SnapshotHeader(
    StateLayout layout,
    long[] recordCounts,
    Backoff backoff,
    long historyHash,
    SortedMap<String, HeldValue> heldValues,
    List<PendingOutput> pendingOutputs) {
  /** The bytes that {@link #decodeSize} needs. */
  public static final int PREFIX_BYTES = 3 * Integer.BYTES;

  private static final int MAGIC = 0x42535441; // "BSTA"
  private static final int VERSION = 2;
  private static final int MAX_SIZE_BYTES = 1 << 30;
  private static final int MAX_FIXED_FIELD_BYTES = 56;
  private static final int MAX_BYTES_PER_CHARACTER = 3;

  /** Creates the header of a state without held values and pending outputs. */
  public SnapshotHeader(
      StateLayout layout, long[] recordCounts, Backoff backoff, long historyHash) {
    this(layout, recordCounts, backoff, historyHash, Collections.emptySortedMap(), List.of());
  }

  public byte[] encode() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            MAX_FIXED_FIELD_BYTES * (1 + recordCounts.length)
                + MAX_BYTES_PER_CHARACTER * layout.toString().length()
                + countMaxValueBytes());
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
    if (!heldValues.isEmpty() || !pendingOutputs.isEmpty()) {
      putValues(buffer);
    }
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
    StateLayout layout = new StateLayout(format, tables);
    return buffer.remaining() == Integer.BYTES
        ? new SnapshotHeader(layout, recordCounts, backoff, historyHash)
        : new SnapshotHeader(
            layout,
            recordCounts,
            backoff,
            historyHash,
            getHeldValues(buffer),
            getPendingOutputs(buffer));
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

  private int countMaxValueBytes() {
    int sizeBytes = 0;
    for (PendingOutput output : pendingOutputs) {
      sizeBytes += MAX_FIXED_FIELD_BYTES + output.payload().length;
    }
    for (Map.Entry<String, HeldValue> held : heldValues.entrySet()) {
      sizeBytes +=
          MAX_FIXED_FIELD_BYTES
              + MAX_BYTES_PER_CHARACTER * held.getKey().length()
              + held.getValue().payload().length;
    }
    return sizeBytes;
  }

  private void putValues(ByteBuffer buffer) {
    buffer.putInt(heldValues.size());
    heldValues.forEach(
        (name, held) -> {
          putString(buffer, name);
          buffer.putLong(held.originTick()).putInt(held.payload().length).put(held.payload());
        });
    for (PendingOutput output : pendingOutputs) {
      buffer.putLong(output.releaseTick()).putLong(output.dueTick()).putLong(output.epoch());
      buffer.putInt(output.previousHash()).putLong(output.historyHash());
      buffer.putLong(output.provenance()).putInt(output.payload().length).put(output.payload());
    }
  }

  private static SortedMap<String, HeldValue> getHeldValues(ByteBuffer buffer) {
    SortedMap<String, HeldValue> heldValues = new TreeMap<>();
    for (int count = buffer.getInt(); count > 0; count--) {
      heldValues.put(getString(buffer), new HeldValue(buffer.getLong(), getPayload(buffer)));
    }
    return heldValues.isEmpty() ? Collections.emptySortedMap() : heldValues;
  }

  private static List<PendingOutput> getPendingOutputs(ByteBuffer buffer) {
    List<PendingOutput> outputs = new ArrayList<>();
    while (buffer.remaining() > Integer.BYTES) {
      outputs.add(
          new PendingOutput(
              /* releaseTick= */ buffer.getLong(),
              /* dueTick= */ buffer.getLong(),
              /* epoch= */ buffer.getLong(),
              /* previousHash= */ buffer.getInt(),
              /* historyHash= */ buffer.getLong(),
              /* provenance= */ buffer.getLong(),
              getPayload(buffer)));
    }
    return List.copyOf(outputs);
  }

  private static byte[] getPayload(ByteBuffer buffer) {
    byte[] payload = new byte[Objects.checkIndex(buffer.getInt(), buffer.capacity())];
    buffer.get(payload);
    return payload;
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
