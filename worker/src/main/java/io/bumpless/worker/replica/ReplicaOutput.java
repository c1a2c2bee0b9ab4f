package io.bumpless.worker.replica;

import io.bumpless.stream.Entry;
import io.bumpless.stream.Publication;
import io.bumpless.stream.StreamBuffer;
import io.bumpless.stream.StreamHub;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A replica's published outputs. They are retained for some seconds after they were computed, which
 * covers a consumer's pause or partition, and a replay that runs ahead of its consumer.
 */
final class ReplicaOutput {
  private static final int RETENTION_SWEEPS = 30;
  private static final int USUAL_RETAINED_TICKS = 128;
  private static final long MAX_RETAINED_BYTES = 512L << 20;

  private final StreamBuffer buffer;
  private final Publication publication;

  /** The end tick at each of the last sweeps at which it had advanced. */
  private final long[] endTicks = new long[RETENTION_SWEEPS];

  private int sweepIndex;

  ReplicaOutput(StreamHub hub, int streamId) {
    buffer = hub.createBuffer(USUAL_RETAINED_TICKS);
    publication = hub.publish(streamId, buffer);
  }

  long getFirstTick() {
    return buffer.getFirstTick();
  }

  /** Returns true if the replica must wait for old outputs to expire. */
  boolean isFull() {
    return buffer.getSizeBytes() > MAX_RETAINED_BYTES;
  }

  void publish(Entry entry) {
    buffer.append(entry);
    publication.publish(entry);
  }

  /** Drops all outputs unless the next one is that of {@code tick}. */
  void continueAt(long tick) {
    if (tick != buffer.getEndTick()) {
      buffer.reset(tick);
      Arrays.fill(endTicks, 0);
      publication.resume();
    }
  }

  void sweep() {
    if (buffer.getEndTick() != endTicks[sweepIndex] || isFull()) {
      sweepIndex = (sweepIndex + 1) % RETENTION_SWEEPS;
      buffer.discardBefore(endTicks[sweepIndex]);
      buffer.trimCapacity();
      endTicks[sweepIndex] = buffer.getEndTick();
    }
  }

  void close() {
    publication.close();
    buffer.close();
  }

  boolean takeSubscriberChange() {
    return publication.takeSubscriberChange();
  }

  void collectWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, buffer);
    publication.collectWorkingSet(objects);
  }

  int prefetchFields() {
    return buffer.prefetchFields();
  }

  int prefetchData() {
    return buffer.prefetchSlot(buffer.getEndTick());
  }
}
