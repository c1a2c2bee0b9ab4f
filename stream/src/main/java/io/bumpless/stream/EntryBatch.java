package io.bumpless.stream;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.runtime.EntrySender;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * The packed form of {@link StreamMessage.Entries}, in little-endian order. Each entry is a flags
 * byte, the stream identifier, the payload length and the provenance; the tick, epoch and
 * activation tick if they differ from the previous entry's; then the payload. A relayed entry ends
 * with an address: that of its destination on the way to the gateway, and that of its publisher
 * after it. Each further destination of the same entry takes only a marker byte and an address.
 */
final class EntryBatch {
  /** Stands for all later stages too, because a stage takes four bits of the flags. */
  static final int MAX_STAGE = 15;

  static final int NO_ADDRESS = 0;
  static final int DESTINATION_BYTES = 1 + Integer.BYTES;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int KIND_MASK = 3;

  /** No {@link ValueKind} has this ordinal. */
  private static final byte DESTINATION_MARKER = KIND_MASK;

  private static final int HAS_TICK = 4;
  private static final int HAS_ADDRESS = 8;
  private static final int STAGE_SHIFT = 4;
  private static final int STREAM_ID_OFFSET = 1;
  private static final int LENGTH_OFFSET = 5;
  private static final int PROVENANCE_OFFSET = 9;
  private static final int TICK_OFFSET = 17;
  private static final int EPOCH_OFFSET = 25;
  private static final int ACTIVATION_TICK_OFFSET = 33;
  private static final int MAX_HEADER_BYTES = 41;
  private static final ValueKind[] KINDS = ValueKind.values();

  private byte[] bytes = new byte[256];
  private int sizeBytes;
  private long lastTick;
  private long lastEpoch;
  private int lastStreamId;
  private boolean endsWithAddress;

  /** Returns true if {@code offset} has a further destination of the entry before it. */
  static boolean isDestination(byte[] batch, int offset) {
    return batch[offset] == DESTINATION_MARKER;
  }

  static int readStreamId(byte[] batch, int offset) {
    return (int) INTS.get(batch, offset + STREAM_ID_OFFSET);
  }

  static boolean hasAddress(byte[] batch, int offset) {
    return (batch[offset] & HAS_ADDRESS) != 0;
  }

  /** Returns the address of the relayed entry that ends at {@code endOffset}. */
  static int readAddress(byte[] batch, int endOffset) {
    return (int) INTS.get(batch, endOffset - Integer.BYTES);
  }

  static int readStage(byte[] batch, int offset) {
    return (batch[offset] >> STAGE_SHIFT) & MAX_STAGE;
  }

  /** Returns the offset of the entry after the one at {@code offset}. */
  static int skipEntry(byte[] batch, int offset) {
    int payloadOffset = offset + ((batch[offset] & HAS_TICK) == 0 ? TICK_OFFSET : MAX_HEADER_BYTES);
    int length = (int) INTS.get(batch, offset + LENGTH_OFFSET);
    return Objects.checkFromIndexSize(payloadOffset, length, batch.length)
        + length
        + getAddressBytes(batch[offset]);
  }

  /**
   * Reads the entry from {@code offset} to {@code endOffset} into {@code target}, which still holds
   * the previous one.
   */
  static void readEntry(byte[] batch, int offset, int endOffset, Entry target) {
    int flags = batch[offset];
    long provenance = readLong(batch, offset + PROVENANCE_OFFSET);
    int payloadOffset = offset + TICK_OFFSET;
    if ((flags & HAS_TICK) == 0) {
      target.setHeader(target.tick(), target.epoch(), target.activationTick(), provenance);
    } else {
      payloadOffset = offset + MAX_HEADER_BYTES;
      target.setHeader(
          readLong(batch, offset + TICK_OFFSET),
          readLong(batch, offset + EPOCH_OFFSET),
          readLong(batch, offset + ACTIVATION_TICK_OFFSET),
          provenance);
    }
    target
        .value()
        .wrap(
            KINDS[flags & KIND_MASK],
            batch,
            payloadOffset,
            endOffset - getAddressBytes(flags) - payloadOffset);
  }

  void addEntry(int streamId, int stage, int address, Entry entry) {
    Value value = entry.value();
    reserveBytes(MAX_HEADER_BYTES + Integer.BYTES + value.length());
    int flags =
        value.kind().ordinal() | (stage << STAGE_SHIFT) | (address == NO_ADDRESS ? 0 : HAS_ADDRESS);
    int payloadOffset = sizeBytes + TICK_OFFSET;
    if (sizeBytes == 0 || entry.tick() != lastTick || entry.epoch() != lastEpoch) {
      lastTick = entry.tick();
      lastEpoch = entry.epoch();
      flags |= HAS_TICK;
      payloadOffset = sizeBytes + MAX_HEADER_BYTES;
      writeLong(TICK_OFFSET, lastTick);
      writeLong(EPOCH_OFFSET, lastEpoch);
      writeLong(ACTIVATION_TICK_OFFSET, entry.activationTick());
    }
    bytes[sizeBytes] = (byte) flags;
    INTS.set(bytes, sizeBytes + STREAM_ID_OFFSET, streamId);
    INTS.set(bytes, sizeBytes + LENGTH_OFFSET, value.length());
    writeLong(PROVENANCE_OFFSET, entry.provenance());
    System.arraycopy(value.array(), value.offset(), bytes, payloadOffset, value.length());
    sizeBytes = payloadOffset + value.length();
    lastStreamId = streamId;
    endsWithAddress = address != NO_ADDRESS;
    if (endsWithAddress) {
      appendAddress(address);
    }
  }

  /** Adds an entry of this node for a gateway to forward. Consecutive copies share their bytes. */
  void addEntryForRelay(int streamId, int stage, int destination, Entry entry) {
    if (sizeBytes > 0 && endsWithAddress && streamId == lastStreamId && entry.tick() == lastTick) {
      reserveBytes(DESTINATION_BYTES);
      bytes[sizeBytes++] = DESTINATION_MARKER;
      appendAddress(destination);
    } else {
      addEntry(streamId, stage, destination, entry);
    }
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Sends the entries added so far, and starts a new batch. Returns the sender's result. */
  boolean sendTo(EntrySender sender) {
    int sentBytes = sizeBytes;
    sizeBytes = 0;
    return sender.sendEntries(bytes, sentBytes);
  }

  private static int getAddressBytes(int flags) {
    return (flags & HAS_ADDRESS) == 0 ? 0 : Integer.BYTES;
  }

  private static long readLong(byte[] batch, int offset) {
    return (long) LONGS.get(batch, offset);
  }

  private void reserveBytes(int extraBytes) {
    if (bytes.length - sizeBytes < extraBytes) {
      bytes = Arrays.copyOf(bytes, bytes.length * 2 + extraBytes);
    }
  }

  private void appendAddress(int address) {
    INTS.set(bytes, sizeBytes, address);
    sizeBytes += Integer.BYTES;
  }

  private void writeLong(int fieldOffset, long value) {
    LONGS.set(bytes, sizeBytes + fieldOffset, value);
  }
}
