package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Holds the newest small outputs of all {@link Recording}s in one ring of reused chunks. Nearly all
 * outputs are never read, and here they need neither an object nor a buffer per stream. A recording
 * takes its outputs when it reads them, or when the ring is full.
 */
final class OutputBuffer {
  static final long NO_POSITION = -1;
  static final int MAX_PAYLOAD_BYTES = 512;
  static final int MAX_CHUNK_COUNT = 512;
  static final int CHUNK_PAYLOAD_BYTES = 64 << 10;
  private static final int CHUNK_OUTPUT_COUNT = 1024;
  private static final ValueKind[] KINDS = ValueKind.values();

  // A chunk has these words for each output.
  private static final int PREVIOUS_POSITION = 0;
  private static final int TICK = 1;
  private static final int END_TICK = 2;
  private static final int CHECKSUM_KIND_AND_END_OFFSET = 3;
  private static final int OUTPUT_WORDS = 4;
  private static final int KIND_SHIFT = 24;
  private static final int END_OFFSET_MASK = (1 << KIND_SHIFT) - 1;

  private static final class Chunk {
    final long[] words = new long[CHUNK_OUTPUT_COUNT * OUTPUT_WORDS];
    final Recording[] owners = new Recording[CHUNK_OUTPUT_COUNT];
    final byte[] payloads = new byte[CHUNK_PAYLOAD_BYTES];
    long firstPosition;
    int outputCount;
    int payloadBytes;

    boolean isNeeded(int index) {
      return owners[index].needsBufferedOutput(
          firstPosition + index, words[index * OUTPUT_WORDS + END_TICK]);
    }

    boolean hasNeededOutput() {
      for (int index = outputCount - 1; index >= 0; index--) {
        if (isNeeded(index)) {
          return true;
        }
      }
      return false;
    }

    int getEndOffset(int index) {
      return (int) words[index * OUTPUT_WORDS + CHECKSUM_KIND_AND_END_OFFSET] & END_OFFSET_MASK;
    }
  }

  /** By chunk number modulo the length. */
  private final @Nullable Chunk[] chunks;

  private final Value value = new Value();
  private @Nullable Chunk newestChunk;
  private long firstChunkNumber;
  private long endChunkNumber;

  OutputBuffer(int maxChunkCount) {
    chunks = new Chunk[maxChunkCount];
  }

  /**
   * Returns the position of the appended output. Call {@link #reserveOutput} first.
   *
   * @param previousPosition the position of the previous output of {@code owner} that is buffered
   */
  long appendOutput(Recording owner, long previousPosition, OutputJournal.Entry output) {
    Chunk chunk = requireNonNull(newestChunk);
    Value payload = output.value;
    System.arraycopy(
        payload.array(), payload.offset(), chunk.payloads, chunk.payloadBytes, payload.length());
    chunk.payloadBytes += payload.length();
    int index = chunk.outputCount++;
    int word = index * OUTPUT_WORDS;
    chunk.owners[index] = owner;
    chunk.words[word + PREVIOUS_POSITION] = previousPosition;
    chunk.words[word + TICK] = output.tick;
    chunk.words[word + END_TICK] = output.endTick;
    chunk.words[word + CHECKSUM_KIND_AND_END_OFFSET] =
        (long) output.checksum << Integer.SIZE
            | (long) payload.kind().ordinal() << KIND_SHIFT
            | chunk.payloadBytes;
    return chunk.firstPosition + index;
  }

  /** Makes room for one output. If the ring is full, the oldest outputs move to their owners. */
  void reserveOutput(int payloadBytes) {
    Chunk newest = newestChunk;
    if (newest == null
        || newest.outputCount == CHUNK_OUTPUT_COUNT
        || newest.payloadBytes + payloadBytes > CHUNK_PAYLOAD_BYTES) {
      startChunk();
    }
  }

  /** Moves the output at {@code newestPosition} and its predecessors to their owner, in order. */
  void moveOutputs(long newestPosition) {
    long[] positions = new long[1];
    int count = 0;
    for (long position = newestPosition; position >= firstChunkNumber * CHUNK_OUTPUT_COUNT; ) {
      if (count == positions.length) {
        positions = Arrays.copyOf(positions, 2 * count);
      }
      positions[count++] = position;
      position = findChunk(position).words[getIndex(position) * OUTPUT_WORDS + PREVIOUS_POSITION];
    }
    while (count > 0) {
      long position = positions[--count];
      moveOutput(findChunk(position), getIndex(position));
    }
  }

  private void startChunk() {
    Chunk chunk = chunks[getSlot(firstChunkNumber)];
    if (chunk == null
        || (endChunkNumber - firstChunkNumber < chunks.length && chunk.hasNeededOutput())) {
      chunk = new Chunk();
    } else {
      for (int index = 0; index < chunk.outputCount; index++) {
        moveOutput(chunk, index);
      }
      chunks[getSlot(firstChunkNumber++)] = null;
    }
    chunk.firstPosition = endChunkNumber * CHUNK_OUTPUT_COUNT;
    chunk.outputCount = 0;
    chunk.payloadBytes = 0;
    chunks[getSlot(endChunkNumber++)] = chunk;
    newestChunk = chunk;
  }

  private void moveOutput(Chunk chunk, int index) {
    if (!chunk.isNeeded(index)) {
      return;
    }
    int word = index * OUTPUT_WORDS;
    long packed = chunk.words[word + CHECKSUM_KIND_AND_END_OFFSET];
    int offset = index == 0 ? 0 : chunk.getEndOffset(index - 1);
    value.wrap(
        KINDS[(int) packed >>> KIND_SHIFT],
        chunk.payloads,
        offset,
        chunk.getEndOffset(index) - offset);
    chunk.owners[index].storeOutput(
        chunk.words[word + TICK],
        chunk.words[word + END_TICK],
        value,
        (int) (packed >>> Integer.SIZE));
  }

  private Chunk findChunk(long position) {
    return requireNonNull(chunks[getSlot(position / CHUNK_OUTPUT_COUNT)]);
  }

  private int getSlot(long chunkNumber) {
    return (int) (chunkNumber % chunks.length);
  }

  private static int getIndex(long position) {
    return (int) (position % CHUNK_OUTPUT_COUNT);
  }
}
