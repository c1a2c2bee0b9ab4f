package io.bumpless.stream;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Consecutive frames in reused chunks, so that retaining them creates no object for each, and
 * growing copies none. A view of a frame stays valid until that frame is discarded.
 */
public final class FrameLog implements FrameSource {
  private static final long[] NO_ENTRIES = {};

  /** A chunk is larger only if it would not hold two frames. */
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  // The index has these words for each frame.
  private static final int END_TICK = 0;
  private static final int EPOCH = 1;
  private static final int OFFSET_AND_SIZE = 2;
  private static final int ENTRY_WORDS = 3;

  /** It is free once the frames before {@code endTick} are discarded. */
  private record FullChunk(byte[] bytes, long endTick) {}

  /** Ordered by their ticks. */
  private final Deque<FullChunk> fullChunks = new ArrayDeque<>(0);

  /** Holds the frames from {@link #openChunkFirstTick} on, which include the newest. */
  private byte[] openChunk = Frame.NO_BYTES;

  private long openChunkFirstTick;
  private long[] entries = NO_ENTRIES;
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
    target.wrapBody(findChunk(tick), getOffset(entry), getSize(entry), slotCount);
    return true;
  }

  /** Appends a copy of {@code frame}, which must contain the end tick. */
  public void appendFrame(Frame frame) {
    if (frameCount == entryCapacity) {
      growIndex();
    }
    int offset = allocateBytes(frame.sizeBytes);
    System.arraycopy(frame.bytes, frame.offset, openChunk, offset, frame.sizeBytes);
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
    openChunkFirstTick = tick;
    fullChunks.clear();
  }

  /** Drops the free chunks that a past backlog has left. */
  public void trimCapacity() {
    if (countCapacityBytes() > MAX_CHUNK_BYTES + 8L * sizeBytes) {
      while (isOldestChunkFree()) {
        fullChunks.removeFirst();
      }
      if (frameCount == 0) {
        openChunk = Frame.NO_BYTES;
      }
    }
  }

  long countCapacityBytes() {
    long capacityBytes = openChunk.length;
    for (FullChunk chunk : fullChunks) {
      capacityBytes += chunk.bytes.length;
    }
    return capacityBytes;
  }

  private byte[] findChunk(long tick) {
    if (tick < openChunkFirstTick) {
      for (FullChunk chunk : fullChunks) {
        if (tick < chunk.endTick) {
          return chunk.bytes;
        }
      }
    }
    return openChunk;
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

  /** Returns the offset of {@code count} contiguous free bytes in the open chunk. */
  private int allocateBytes(int count) {
    int offset = frameCount == 0 ? 0 : writeOffset;
    if (offset + count <= openChunk.length) {
      return offset;
    }
    if (frameCount > 0) {
      fullChunks.addLast(new FullChunk(openChunk, endTick));
    }
    openChunk = acquireChunk(count);
    openChunkFirstTick = endTick;
    return 0;
  }

  private byte[] acquireChunk(int minSizeBytes) {
    while (isOldestChunkFree()) {
      byte[] chunk = fullChunks.removeFirst().bytes;
      if (chunk.length >= minSizeBytes) {
        return chunk;
      }
    }
    return new byte[Math.max(2 * minSizeBytes, Math.min(MAX_CHUNK_BYTES, 2 * sizeBytes))];
  }

  private boolean isOldestChunkFree() {
    return !fullChunks.isEmpty() && fullChunks.getFirst().endTick <= firstTick;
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
