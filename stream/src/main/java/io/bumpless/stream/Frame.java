package io.bumpless.stream;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.Arrays;

/**
 * A reusable view of the values of a list of streams at one tick. A frame without payloads may
 * stand for a range of ticks that all have those values.
 *
 * <p>Its body is the same in memory and on the wire: the end offset of each slot, then for each
 * slot the kind, hashes, provenance and payload of its value.
 */
public final class Frame {
  static final int HASH_OFFSET = 1;
  static final int PREVIOUS_HASH_OFFSET = HASH_OFFSET + Long.BYTES;
  static final int PROVENANCE_OFFSET = PREVIOUS_HASH_OFFSET + Integer.BYTES;
  static final int PAYLOAD_OFFSET = PROVENANCE_OFFSET + Long.BYTES;
  static final byte[] NO_BYTES = {};

  private static final ValueKind[] KINDS = ValueKind.values();

  long tick;
  long endTick;
  long epoch;
  byte[] bytes = NO_BYTES;
  int offset;
  int sizeBytes;
  int slotCount;

  public long getTick() {
    return tick;
  }

  /** Returns the tick after the last one that has these values. */
  public long getEndTick() {
    return endTick;
  }

  public long getEpoch() {
    return epoch;
  }

  /** Makes {@code target} a view of the value in {@code slot}. */
  public void readValue(int slot, Value target) {
    int start = getSlotStart(slot);
    target.wrap(
        KINDS[bytes[start]],
        bytes,
        start + PAYLOAD_OFFSET,
        getSlotEnd(slot) - start - PAYLOAD_OFFSET);
  }

  public ValueKind getKind(int slot) {
    return KINDS[bytes[getSlotStart(slot)]];
  }

  /**
   * Returns the history hash of the component in {@code slot} after this tick. It covers every
   * output so far, of that component and of those upstream, so a quorum for a frame confirms all of
   * them.
   */
  public long getHistoryHash(int slot) {
    return Bytes.getLong(bytes, getSlotStart(slot) + HASH_OFFSET);
  }

  /** Returns the low 32 bits of the history hash in {@code slot} before this tick. */
  public int getPreviousHash(int slot) {
    return Bytes.getInt(bytes, getSlotStart(slot) + PREVIOUS_HASH_OFFSET);
  }

  /** Returns true if this tick has extended the history in {@code slot}. A range never does. */
  public boolean extendsHistory(int slot) {
    return getPreviousHash(slot) != (int) getHistoryHash(slot);
  }

  /**
   * Returns a digest of the component definitions that contributed to the value in {@code slot}.
   */
  public long getProvenance(int slot) {
    return Bytes.getLong(bytes, getSlotStart(slot) + PROVENANCE_OFFSET);
  }

  void setHeader(long newTick, long newEndTick, long newEpoch) {
    tick = newTick;
    endTick = newEndTick;
    epoch = newEpoch;
  }

  void wrapBody(byte[] newBytes, int newOffset, int newSizeBytes, int newSlotCount) {
    bytes = newBytes;
    offset = newOffset;
    sizeBytes = newSizeBytes;
    slotCount = newSlotCount;
  }

  int getSlotStart(int slot) {
    return slot == 0 ? offset + slotCount * Integer.BYTES : getSlotEnd(slot - 1);
  }

  int getSlotEnd(int slot) {
    return offset + Bytes.getInt(bytes, offset + slot * Integer.BYTES);
  }

  boolean hasPayload() {
    for (int slot = 0; slot < slotCount; slot++) {
      if (getKind(slot) == ValueKind.PRESENT) {
        return true;
      }
    }
    return false;
  }

  boolean hasSameContent(Frame other) {
    return epoch == other.epoch
        && Arrays.equals(
            bytes,
            offset,
            offset + sizeBytes,
            other.bytes,
            other.offset,
            other.offset + other.sizeBytes);
  }

  boolean hasSameSlot(Frame other, int slot) {
    return epoch == other.epoch
        && Arrays.equals(
            bytes,
            getSlotStart(slot),
            getSlotEnd(slot),
            other.bytes,
            other.getSlotStart(slot),
            other.getSlotEnd(slot));
  }

  /** Returns true if every slot can be read. A faulty publisher must not crash its subscribers. */
  boolean isWellFormed() {
    int start = slotCount * Integer.BYTES;
    if (tick < 0 || endTick <= tick || start > sizeBytes) {
      return false;
    }
    for (int slot = 0; slot < slotCount; slot++) {
      int end = Bytes.getInt(bytes, offset + slot * Integer.BYTES);
      if (end < start + PAYLOAD_OFFSET || end > sizeBytes) {
        return false;
      }
      int kind = bytes[offset + start];
      if (kind < 0
          || kind >= KINDS.length
          || (KINDS[kind] == ValueKind.PRESENT && endTick != tick + 1)) {
        return false;
      }
      start = end;
    }
    return start == sizeBytes;
  }
}
