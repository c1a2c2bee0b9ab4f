package io.bumpless.stream;

import io.bumpless.model.Value;
import java.util.Arrays;

/** Builds frames slot by slot in a reused buffer. The slots added so far can be read meanwhile. */
public final class FrameBuilder {
  private final Frame frame = new Frame();
  private int nextSlot;

  /** Returns the view of the current frame. It is the same object for every frame. */
  public Frame getFrame() {
    return frame;
  }

  /** Makes {@code target} a view of the current frame, until the next one starts. */
  public void exposeAs(Frame target) {
    target.setHeader(frame.tick, frame.endTick, frame.epoch);
    target.wrapBody(frame.bytes, 0, frame.sizeBytes, frame.slotCount);
  }

  public void startFrame(long tick, long endTick, long epoch, int slotCount) {
    frame.setHeader(tick, endTick, epoch);
    frame.slotCount = slotCount;
    frame.sizeBytes = slotCount * Integer.BYTES;
    nextSlot = 0;
  }

  /** Adds a value whose tick leaves {@code historyHash} unchanged. */
  public void addValue(Value value, long historyHash, long provenance) {
    addValue(value, historyHash, historyHash, provenance);
  }

  public void addValue(Value value, long previousHash, long historyHash, long provenance) {
    int start = addSlot(Frame.PAYLOAD_OFFSET + value.length());
    byte[] bytes = frame.bytes;
    bytes[start] = (byte) value.kind().ordinal();
    Bytes.putLong(bytes, start + Frame.HASH_OFFSET, historyHash);
    Bytes.putInt(bytes, start + Frame.PREVIOUS_HASH_OFFSET, (int) previousHash);
    Bytes.putLong(bytes, start + Frame.PROVENANCE_OFFSET, provenance);
    System.arraycopy(
        value.array(), value.offset(), bytes, start + Frame.PAYLOAD_OFFSET, value.length());
  }

  public void copySlot(Frame source, int slot) {
    copySlots(source, slot, 1);
  }

  /** Adds {@code slotCount} adjacent slots of {@code source} in one copy. */
  void copySlots(Frame source, int firstSlot, int slotCount) {
    int start = frame.sizeBytes;
    int sourceStart = source.getSlotStart(firstSlot);
    int sourceEnd = sourceStart;
    for (int slot = firstSlot; slot < firstSlot + slotCount; slot++) {
      int slotEnd = source.getSlotEnd(slot);
      addSlot(slotEnd - sourceEnd);
      sourceEnd = slotEnd;
    }
    System.arraycopy(source.bytes, sourceStart, frame.bytes, start, sourceEnd - sourceStart);
  }

  /** Returns the offset of the new slot. */
  private int addSlot(int sizeBytes) {
    int start = frame.sizeBytes;
    int end = start + sizeBytes;
    if (end > frame.bytes.length) {
      frame.bytes = Arrays.copyOf(frame.bytes, end + end / 2);
    }
    Bytes.putInt(frame.bytes, nextSlot++ * Integer.BYTES, end);
    frame.sizeBytes = end;
    return start;
  }
}
