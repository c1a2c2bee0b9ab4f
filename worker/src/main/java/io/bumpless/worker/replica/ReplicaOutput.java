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
 * covers a consumer's pause or partition.
 *
 * <p>Replayed outputs, and those for a consumer that may have lost all its replicas, are pinned
 * until a cut has passed them, which proves that every consumer has too. With any timeout instead,
 * a slower consumer would request the same replay again.
 */
final class ReplicaOutput {
  /** Exceeds the usual snapshot interval, so that a consumer can restart from its last one. */
  private static final int RETENTION_SECONDS = 12;

  /** An older tick's output, as in a catch-up, is kept for this many sweeps after its step. */
  private static final int RETENTION_SWEEPS = 30;

  private static final int USUAL_RETAINED_TICKS = 256;
  private static final long MAX_RETAINED_BYTES = 512L << 20;

  private final StreamBuffer buffer;
  private final Publication publication;
  private final PinnedOutputBudget budget;

  /** The end tick at each of the last sweeps at which it had advanced. */
  private final long[] endTicks = new long[RETENTION_SWEEPS];

  private int sweepIndex;
  private long retainedTickCount;

  /** The outputs from this tick on are pinned or were computed recently. */
  private long protectedTick;

  /** The outputs after the cut are pinned until the cut reaches this tick. */
  private long pinEndTick;

  private long pinnedBytes;

  ReplicaOutput(StreamHub hub, int streamId, PinnedOutputBudget budget) {
    this.budget = budget;
    buffer = hub.createBuffer(USUAL_RETAINED_TICKS);
    publication = hub.publish(streamId, buffer);
  }

  void setReplicaIndex(int index, int replicaCount) {
    publication.setReplicaIndex(index, replicaCount);
  }

  long getFirstTick() {
    return buffer.getFirstTick();
  }

  /** Returns true if the replica must wait for old outputs to expire. */
  boolean isFull() {
    return buffer.getSizeBytes() > MAX_RETAINED_BYTES;
  }

  void publish(Entry entry, int stage) {
    // Otherwise a short delay would double the rings of all replicas at once.
    if (buffer.isAtCapacity()) {
      discardExpiredOutputs();
    }
    buffer.append(entry);
    publication.setStage(stage);
    publication.publish(entry);
  }

  /** Drops all outputs unless the next one is that of {@code tick}. */
  void continueAt(long tick) {
    if (tick != buffer.getEndTick()) {
      buffer.reset(tick);
      Arrays.fill(endTicks, 0);
      protectedTick = 0;
      publication.resume();
    }
  }

  /** Retains every output after the cut, until the cut has reached {@code tick}. */
  void pinUntilCut(long tick) {
    pinEndTick = Math.max(pinEndTick, tick);
    protectedTick = 0;
  }

  void sweep(long cutTick, int rateHz) {
    if (publication.mayHaveLostConsumer()) {
      pinUntilCut(buffer.getEndTick());
    }
    if (cutTick < pinEndTick || pinnedBytes > 0) {
      long requestedBytes = cutTick < pinEndTick ? buffer.getSizeBytes() : 0;
      pinnedBytes = budget.reserveBytes(pinnedBytes, requestedBytes);
      pinEndTick = pinnedBytes < requestedBytes ? 0 : pinEndTick;
    }
    if (buffer.getEndTick() != endTicks[sweepIndex] || isFull()) {
      sweepIndex = (sweepIndex + 1) % RETENTION_SWEEPS;
      protectedTick =
          Math.min(endTicks[sweepIndex], pinnedBytes > 0 ? cutTick + 1 : Long.MAX_VALUE);
      retainedTickCount = isFull() ? 0 : (long) RETENTION_SECONDS * rateHz;
      discardExpiredOutputs();
      buffer.trimCapacity();
      endTicks[sweepIndex] = buffer.getEndTick();
    }
  }

  void close() {
    pinnedBytes = budget.reserveBytes(pinnedBytes, 0);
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

  private void discardExpiredOutputs() {
    buffer.discardBefore(Math.min(protectedTick, buffer.getEndTick() - retainedTickCount));
  }
}
