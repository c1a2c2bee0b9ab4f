package io.bumpless.worker.fragment;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.replica.EpochTable;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.ReplicaState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fragments that one group needs now. A planned fragment whose replicas are at different
 * ticks, as during a recovery or a dispute, runs in pieces until they meet. Consecutive steps of an
 * order without loops form no loop, so any such split is valid.
 */
final class PlanSplitter {
  /** {@code startEpoch} tells apart the pieces that wait for different activations. */
  record Piece(List<ReplicaRevision> revisions, long tick, long startEpoch) {
    static Piece create(List<ReplicaRevision> revisions, long tick, long firstEpoch) {
      return new Piece(revisions, tick, tick == Replica.UNKNOWN_TICK ? firstEpoch : 0);
    }

    static Piece of(Fragment fragment) {
      return create(fragment.getRevisions(), fragment.getNextTick(), fragment.getFirstEpoch());
    }

    long getHaltTick() {
      return revisions.getFirst().getReplica().getPlan().getHaltTick();
    }

    Piece keepFirstStep() {
      return new Piece(revisions.subList(0, 1), tick, startEpoch);
    }
  }

  /** A replica that is further behind is recovering, and an activation must not wait for it. */
  private static final int MAX_LAG_TICKS = 16;

  private final EpochTable epochs;
  private final IntFunction<@Nullable Replica> replicas;
  private final Map<Piece, WorkerAssignment.FragmentPlan> plansByPiece = new LinkedHashMap<>();
  private boolean isComplete = true;

  PlanSplitter(FragmentGroup group, EpochTable epochs, IntFunction<@Nullable Replica> replicas) {
    this.epochs = epochs;
    this.replicas = replicas;
    long oldestTick = findOldestTick(group);
    for (WorkerAssignment.FragmentPlan plan : group.plans()) {
      // The plans of past epochs accumulate until a cut.
      long endTick = epochs.getActivationTick(plan.endEpoch());
      if (endTick == Epoch.NOT_ACTIVATED || endTick > oldestTick) {
        splitPlan(plan).forEach(piece -> plansByPiece.put(piece, plan));
      }
    }
  }

  Map<Piece, WorkerAssignment.FragmentPlan> getPlansByPiece() {
    return plansByPiece;
  }

  /** Returns true if every planned fragment that has ticks left runs in one piece. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns the oldest tick that a replica may still step: 0 while one has no state. */
  private long findOldestTick(FragmentGroup group) {
    long oldestTick = Long.MAX_VALUE;
    for (int streamId : group.streamIds()) {
      Replica replica = replicas.apply(streamId);
      if (replica != null && replica.getReplicaState() != ReplicaState.RETIRED) {
        oldestTick = Math.min(oldestTick, replica.getState() == null ? 0 : replica.getNextTick());
      }
    }
    return oldestTick;
  }

  private List<Piece> splitPlan(WorkerAssignment.FragmentPlan plan) {
    long firstTick = epochs.getActivationTick(plan.firstEpoch());
    long endTick = epochs.getActivationTick(plan.endEpoch());
    List<Piece> pieces = new ArrayList<>(1);
    Piece piece = null;
    boolean wasRunning = false;
    boolean wasLagging = false;
    long lagEndTick =
        firstTick == Epoch.NOT_ACTIVATED
            ? 0
            : Math.min(firstTick, findNewestTick(plan)) - MAX_LAG_TICKS;
    for (int streamId : plan.streamIds()) {
      Replica replica = replicas.apply(streamId);
      if (replica == null) {
        // The omitted step may run in a piece that reads an earlier step and feeds a later one.
        piece = null;
        continue;
      }
      ReplicaState state = replica.getReplicaState();
      long tick = Math.max(firstTick, replica.getNextTick());
      if (!state.isRunning() && (state != ReplicaState.LOADING || tick == Replica.UNKNOWN_TICK)) {
        isComplete &= state == ReplicaState.RETIRED;
        if (firstTick == Epoch.NOT_ACTIVATED) {
          return List.of();
        }
        piece = null;
      } else if (tick >= endTick && endTick != Epoch.NOT_ACTIVATED) {
        piece = null;
      } else {
        boolean isLagging = replica.getNextTick() < lagEndTick;
        if (piece == null
            || tick != piece.tick()
            || state.isRunning() != wasRunning
            || isLagging != wasLagging
            || replica.getPlan().getHaltTick() != piece.getHaltTick()) {
          piece = Piece.create(new ArrayList<>(), tick, plan.firstEpoch());
          pieces.add(piece);
        }
        piece.revisions().add(replica.getRevisions().getByEpoch(plan.firstEpoch()));
        wasRunning = state.isRunning();
        wasLagging = isLagging;
      }
    }
    isComplete &= pieces.size() <= 1;
    return pieces;
  }

  private long findNewestTick(WorkerAssignment.FragmentPlan plan) {
    long newestTick = 0;
    for (int streamId : plan.streamIds()) {
      Replica replica = replicas.apply(streamId);
      if (replica != null && replica.getNextTick() != Replica.UNKNOWN_TICK) {
        newestTick = Math.max(newestTick, replica.getNextTick());
      }
    }
    return newestTick;
  }
}
