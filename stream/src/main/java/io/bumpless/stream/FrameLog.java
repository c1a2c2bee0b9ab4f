package io.bumpless.stream;

/**
 * Consecutive frames in one ring buffer, so that retaining them creates no objects. A view of a
 * frame stays valid until that frame is discarded.
 */
public final class FrameLog implements FrameSource {
  private static final long[] NO_ENTRIES = {};

  // The index has these words for each frame.
  private static final int END_TICK = 0;
  private static final int EPOCH = 1;
  private static final int OFFSET_AND_SIZE = 2;
  private static final int ENTRY_WORDS = 3;

  private long[] entries = NO_ENTRIES;
  private byte[] bytes = Frame.NO_BYTES;
  private int entryCapacity;
  private int headIndex;
  private int frameCount;
  private int slotCount;
  private int sizeBytes;
  private int writeOffset;
  private long firstTick;
  private long endTick;

  @Override
  public long getFirstTick() {
    return firstTick;
  }

  @Override
  public long getEndTick() {
    return endTick;
  }

  public int getFrameCount() {
    return frameCount;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public boolean readFrame(long tick, Frame target) {
    if (tick < firstTick || tick >= endTick) {
      return false;
    }
    int entry = getEntry(findFrameIndex(tick));
    target.setHeader(tick, entries[entry + END_TICK], entries[entry + EPOCH]);
    target.wrapBody(bytes, getOffset(entry), getSize(entry), slotCount);
    return true;
  }

  /** Appends a copy of {@code frame}, which must contain the end tick. */
  public void appendFrame(Frame frame) {
    if (frameCount == entryCapacity) {
      growIndex();
    }
    int offset = allocateBytes(frame.sizeBytes);
    System.arraycopy(frame.bytes, frame.offset, bytes, offset, frame.sizeBytes);
    int entry = getEntry(frameCount++);
    entries[entry + END_TICK] = frame.endTick;
    entries[entry + EPOCH] = frame.epoch;
    entries[entry + OFFSET_AND_SIZE] = (long) offset << 32 | frame.sizeBytes;
    writeOffset = offset + frame.sizeBytes;
    sizeBytes += frame.sizeBytes;
    slotCount = frame.slotCount;
    endTick = frame.endTick;
  }

  /** Appends the ticks of {@code frame} that are new. If it is not adjacent, it replaces all. */
  void addFrame(Frame frame) {
    if (frame.tick < firstTick || frame.tick > endTick) {
      restartAt(frame.tick);
    }
    if (frame.endTick > endTick) {
      appendFrame(frame);
    }
  }

  /** Lets the newest frame stand for all ticks before {@code newEndTick}. */
  void extendNewestFrame(long newEndTick) {
    entries[getEntry(frameCount - 1) + END_TICK] = newEndTick;
    endTick = newEndTick;
  }

  /** Discards the frames that end at or before {@code tick}. */
  public void discardBefore(long tick) {
    while (frameCount > 0 && firstTick < tick && entries[getEntry(0) + END_TICK] <= tick) {
      discardOldestFrame();
    }
  }

  public void discardOldestFrame() {
    int entry = getEntry(0);
    firstTick = entries[entry + END_TICK];
    sizeBytes -= getSize(entry);
    headIndex++;
    frameCount--;
  }

  /** Discards every frame. The next one starts at {@code tick}. */
  public void restartAt(long tick) {
    frameCount = 0;
    sizeBytes = 0;
    firstTick = tick;
    endTick = tick;
  }

  /** Frees most of a buffer that a past backlog has enlarged. */
  public void trimCapacity() {
    if (bytes.length > (64 << 10) + 8L * sizeBytes) {
      resizeBuffer(2 * sizeBytes);
    }
  }

  private int findFrameIndex(long tick) {
    // Each frame has at least one tick, so both bounds are exact unless the log has ranges.
    int low = (int) Math.max(0, frameCount - (endTick - tick));
    int high = (int) Math.min(frameCount - 1, tick - firstTick);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries[getEntry(middle) + END_TICK] > tick) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns the offset of {@code count} contiguous free bytes. */
  private int allocateBytes(int count) {
    if (frameCount == 0) {
      if (count <= bytes.length) {
        return 0;
      }
    } else {
      int headOffset = getOffset(getEntry(0));
      boolean isWrapped = writeOffset <= headOffset;
      if (writeOffset + count <= (isWrapped ? headOffset : bytes.length)) {
        return writeOffset;
      }
      if (!isWrapped && count <= headOffset) {
        return 0;
      }
    }
    resizeBuffer(2 * (sizeBytes + count));
    return writeOffset;
  }

  private void resizeBuffer(int capacityBytes) {
    byte[] resized = new byte[capacityBytes];
    writeOffset = 0;
    for (int index = 0; index < frameCount; index++) {
      int entry = getEntry(index);
      int size = getSize(entry);
      System.arraycopy(bytes, getOffset(entry), resized, writeOffset, size);
      entries[entry + OFFSET_AND_SIZE] = (long) writeOffset << 32 | size;
      writeOffset += size;
    }
    bytes = resized;
  }

  private void growIndex() {
    int capacity = Math.max(2, 2 * entryCapacity);
    long[] grown = new long[capacity * ENTRY_WORDS];
    for (int index = 0; index < frameCount; index++) {
      System.arraycopy(entries, getEntry(index), grown, index * ENTRY_WORDS, ENTRY_WORDS);
    }
    entries = grown;
    entryCapacity = capacity;
    headIndex = 0;
  }

  private int getEntry(int frameIndex) {
    return ((headIndex + frameIndex) & (entryCapacity - 1)) * ENTRY_WORDS;
  }

  private int getOffset(int entry) {
    return (int) (entries[entry + OFFSET_AND_SIZE] >>> 32);
  }

  private int getSize(int entry) {
    return (int) entries[entry + OFFSET_AND_SIZE];
  }
}
