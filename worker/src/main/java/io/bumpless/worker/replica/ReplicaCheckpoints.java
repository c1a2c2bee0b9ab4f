package io.bumpless.worker.replica;

import io.bumpless.engine.State;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.worker.snapshot.LiveImage;
import io.bumpless.worker.snapshot.SnapshotService;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides after which ticks a replica writes a snapshot. All replicas of a region pick the same
 * ones.
 */
final class ReplicaCheckpoints {
  /**
   * While no cut completes, each snapshot beyond these doubles the interval, which bounds disk use.
   */
  private static final int MAX_REGULAR_SNAPSHOTS = 4;

  private final int streamId;
  private final SnapshotService snapshots;

  /** The ticks whose snapshots peers wait for. Each step reads only {@link #nextRequestedTick}. */
  private final NavigableSet<Long> requestedTicks = new TreeSet<>();

  private long nextRequestedTick = Long.MAX_VALUE;
  private long cutTick;
  private long inferredCutTick;
  private long intervalTicks;
  private long phaseTicks;

  /** Stored snapshots before this tick may be wrong, so they are written again. */
  private long rewriteEndTick;

  ReplicaCheckpoints(int streamId, SnapshotService snapshots) {
    this.streamId = streamId;
    this.snapshots = snapshots;
  }

  void setCut(WorkerCommand.Cut cut) {
    cutTick = Math.max(cutTick, cut.tick());
    intervalTicks = cut.intervalTicks();
    phaseTicks = cut.phaseTicks();
  }

  /** Returns true once a manager has named the last complete cut. */
  boolean isCutKnown() {
    return intervalTicks > 0;
  }

  /**
   * Returns the last complete cut. The inputs up to it may be gone, so older states are useless.
   */
  long getCutTick() {
    return isCutKnown() ? cutTick : inferredCutTick;
  }

  /** Takes the cut of an input's publisher for this component's, until a manager names that. */
  void inferCut(long tick) {
    inferredCutTick = Math.max(inferredCutTick, tick);
  }

  boolean isDue(long tick) {
    return intervalTicks > 0 && tick % intervalTicks == phaseTicks && tick > cutTick;
  }

  void writeIfDue(long tick, State state) {
    if (isDue(tick)) {
      write(tick, state);
    }
    if (tick >= nextRequestedTick) {
      serveRequestedImage(tick, state);
    }
  }

  /** Opens a snapshot for the snapshot server after the step of {@code futureTick}. */
  void requestImage(long futureTick) {
    requestedTicks.add(futureTick);
    nextRequestedTick = requestedTicks.first();
  }

  /** Saves {@code state}, which is about to pass to {@code epoch}, if that has a restore point. */
  void saveRestorePoint(long epoch, @Nullable State state) {
    if (state != null) {
      snapshots
          .getSavedStates()
          .saveIfAssigned(SavedStateId.ofRestorePoint(streamId, epoch), state);
    }
  }

  /** Deletes the snapshots that no cut depends on yet. */
  void deleteAfterCut() {
    snapshots.getSavedStates().discardRestorePoints(streamId);
    snapshots.getWriter().discardPendingImages(streamId);
    snapshots.getStore().revokeRange(streamId, cutTick + 1, Long.MAX_VALUE);
  }

  /** Replaces each snapshot before {@code endTick} when its tick is computed again. */
  void rewriteBefore(long endTick) {
    rewriteEndTick = Math.max(rewriteEndTick, endTick);
  }

  private void serveRequestedImage(long tick, State state) {
    if (requestedTicks.contains(tick)) {
      snapshots
          .getServer()
          .serveRequestedImage(new LiveImage(streamId, tick, state.openSnapshot()));
    }
    requestedTicks.headSet(tick, true).clear();
    nextRequestedTick = requestedTicks.isEmpty() ? Long.MAX_VALUE : requestedTicks.first();
  }

  private void write(long tick, State state) {
    NavigableSet<Long> storedTicks = snapshots.getStore().getTicks(streamId);
    int excessCount = Math.max(0, storedTicks.size() - MAX_REGULAR_SNAPSHOTS);
    boolean isNeeded =
        storedTicks.contains(tick)
            ? tick < rewriteEndTick
            : Long.numberOfTrailingZeros(tick / intervalTicks) >= excessCount;
    if (isNeeded && !snapshots.getWriter().isBacklogged(streamId)) {
      snapshots.getWriter().write(new LiveImage(streamId, tick, state.openSnapshot()));
    }
  }
}
