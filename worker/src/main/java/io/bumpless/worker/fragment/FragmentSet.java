package io.bumpless.worker.fragment;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The fragments of one region on this worker. A planned fragment whose replicas are at different
 * ticks, as during a recovery or a dispute, runs in pieces until they meet. Consecutive steps of an
 * order without loops form no loop, so any such split is valid.
 */
public final class FragmentSet {
  /** {@code startEpoch} tells apart the pieces that wait for different activations. */
  private record Piece(List<ReplicaRevision> revisions, long tick, long startEpoch) {
    static Piece create(List<ReplicaRevision> revisions, long tick, long firstEpoch) {
      return new Piece(revisions, tick, tick == Replica.UNKNOWN_TICK ? firstEpoch : 0);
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

  private final ReplicaServices services;
  private final FragmentHost host;
  private List<Fragment> fragments = List.of();
  private boolean isComplete;

  public FragmentSet(ReplicaServices services, FragmentHost host) {
    this.services = services;
    this.host = host;
  }

  public List<Fragment> getFragments() {
    return fragments;
  }

  /** Returns true if every planned fragment that has ticks left runs in one piece. */
  public boolean isComplete() {
    return isComplete;
  }

  /**
   * Makes the fragments match the plan and the ticks of the replicas. None may be in the middle of
   * a tick.
   */
  public void rebuild(IntFunction<@Nullable Replica> replicas) {
    isComplete = true;
    Map<Piece, WorkerAssignment.FragmentPlan> planned = new LinkedHashMap<>();
    for (WorkerAssignment.FragmentPlan plan : host.getPlan().fragments()) {
      splitPlan(plan, replicas).forEach(piece -> planned.put(piece, plan));
    }
    List<Fragment> rebuilt = new ArrayList<>(planned.size());
    Map<Piece, Fragment> predecessors = new HashMap<>();
    List<Fragment> unplanned = new ArrayList<>();
    for (Fragment fragment : fragments) {
      Piece piece =
          Piece.create(fragment.getRevisions(), fragment.getNextTick(), fragment.getFirstEpoch());
      WorkerAssignment.FragmentPlan plan = planned.remove(piece);
      if (plan == null) {
        unplanned.add(fragment);
        predecessors.put(piece.keepFirstStep(), fragment);
      } else {
        fragment.applyPlan(plan);
        rebuilt.add(fragment);
      }
    }
    planned.forEach(
        (piece, plan) ->
            rebuilt.add(
                new Fragment(
                    services,
                    host,
                    plan,
                    piece.revisions(),
                    piece.tick(),
                    predecessors.get(piece.keepFirstStep()))));
    unplanned.forEach(Fragment::close);
    fragments = rebuilt;
    updateTicks();
  }

  /**
   * Closes the fragments of {@code replicas}, so that no successor takes over their input frames.
   */
  public void closeFragments(Set<Replica> replicas) {
    Map<Boolean, List<Fragment>> parts =
        fragments.stream()
            .collect(
                Collectors.partitioningBy(
                    fragment -> Collections.disjoint(replicas, fragment.getReplicas())));
    requireNonNull(parts.get(false)).forEach(Fragment::close);
    fragments = requireNonNull(parts.get(true));
  }

  /** Passes on new activation ticks, and queues the fragments that are ready. */
  public void updateTicks() {
    fragments.forEach(Fragment::updateTicks);
  }

  private List<Piece> splitPlan(
      WorkerAssignment.FragmentPlan plan, IntFunction<@Nullable Replica> replicas) {
    long firstTick = services.epochs().getActivationTick(plan.firstEpoch());
    long endTick = services.epochs().getActivationTick(plan.endEpoch());
    List<Piece> pieces = new ArrayList<>(1);
    Piece piece = null;
    boolean wasRunning = false;
    boolean wasLagging = false;
    long lagEndTick =
        firstTick == Epoch.NOT_ACTIVATED
            ? 0
            : Math.min(firstTick, findNewestTick(plan, replicas)) - MAX_LAG_TICKS;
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
        piece.revisions().add(replica.getRevision(plan.firstEpoch()));
        wasRunning = state.isRunning();
        wasLagging = isLagging;
      }
    }
    isComplete &= pieces.size() <= 1;
    return pieces;
  }

  private static long findNewestTick(
      WorkerAssignment.FragmentPlan plan, IntFunction<@Nullable Replica> replicas) {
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
