package io.bumpless.worker.region;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Rehearsal;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes a missing restore point, or outputs that a consumer needs and no publisher retains. It
 * runs temporary replicas from the cut, so the live ones are not disturbed, and ends once they have
 * met.
 */
final class Replay {
  /** For this many timeout checks both run, so that their retained outputs overlap. */
  private static final int MAX_FINISHED_CHECK_COUNT = 15;

  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private final RegionRunner live;
  private final RegionRunner runner;
  private final long requestedTick;
  private int finishedCheckCount;

  /** Replays {@code streamIds}, and the components of their fragments that they depend on. */
  Replay(ReplicaServices services, RegionRunner live, int[] streamIds, long requestedTick) {
    this.live = live;
    this.requestedTick = requestedTick;
    Map<Integer, Replica> originals = live.getReplicas();
    for (int streamId :
        selectStreams(
            streamIds,
            id -> listInputIds(originals.get(id)),
            id -> lacksReplayInput(originals.get(id)))) {
      Replica original = originals.get(streamId);
      if (original != null) {
        replicas.put(streamId, new Replica(original.getPlan(), services, null));
      }
    }
    runner = new RegionRunner(services, live.getIndex(), null, () -> {});
    replicas.values().forEach(runner::addReplica);
    followPlan();
  }

  /**
   * Returns the smallest set that has {@code streamIds}, each unavailable input of a member, and
   * the streams on a path between two members.
   */
  static Set<Integer> selectStreams(
      int[] streamIds, IntFunction<List<Integer>> listInputs, IntPredicate isUnavailable) {
    Set<Integer> selectedIds = new TreeSet<>();
    List<Integer> addedIds = Arrays.stream(streamIds).boxed().toList();
    while (selectedIds.addAll(addedIds)) {
      addIntermediates(selectedIds, listInputs);
      addedIds =
          selectedIds.stream()
              .flatMap(streamId -> listInputs.apply(streamId).stream())
              .filter(isUnavailable::test)
              .toList();
    }
    return selectedIds;
  }

  /** Each of them could otherwise need a further replay, which this one would wait for. */
  private static void addIntermediates(
      Set<Integer> selectedIds, IntFunction<List<Integer>> listInputs) {
    Set<Integer> upstreamIds = new TreeSet<>();
    for (Deque<Integer> frontier = new ArrayDeque<>(selectedIds); !frontier.isEmpty(); ) {
      listInputs.apply(frontier.remove()).stream().filter(upstreamIds::add).forEach(frontier::add);
    }
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (int streamId : upstreamIds) {
        hasGrown |=
            listInputs.apply(streamId).stream().anyMatch(selectedIds::contains)
                && selectedIds.add(streamId);
      }
    }
  }

  private static boolean lacksReplayInput(@Nullable Replica producer) {
    return producer != null
        && !producer.getPlan().isExported()
        && !producer.getOutputs().containsTick(producer.getReplayTick());
  }

  private static List<Integer> listInputIds(@Nullable Replica replica) {
    return replica == null
        ? List.of()
        : replica.getPlan().revisions().stream()
            .flatMap(revision -> revision.inputStreamIds().stream())
            .toList();
  }

  /** Returns true if this replay has computed {@code streamId} at {@code tick}, or still will. */
  boolean covers(int streamId, long tick) {
    Replica temporary = replicas.get(streamId);
    return temporary != null
        && (temporary.getOutputs().containsTick(tick)
            || temporary.getNextTick() <= tick
            || temporary.getNextTick() == Replica.UNKNOWN_TICK);
  }

  /** Returns true if this replay has yet to save the restore point {@code id}. */
  boolean willSave(SavedStateId id) {
    Replica temporary = replicas.get(id.getComponentStreamId());
    return temporary != null && !temporary.hasPassedActivation(id.tick());
  }

  boolean isIn(RegionRunner region) {
    return region == live;
  }

  void followPlan() {
    runner.applyUpdate(RegionUpdate.createComplete(live.getIndex(), replicas.keySet()));
  }

  /** Returns true if the replay is no longer needed. */
  boolean checkTimeouts() {
    runner.checkTimeouts();
    boolean isFinished = true;
    for (Replica temporary : replicas.values()) {
      Replica original = live.getReplicas().get(temporary.getStreamId());
      if (original == null
          || original.getPlan().cutTick() >= Math.min(requestedTick, temporary.getNextTick())) {
        return true;
      }
      isFinished &= hasCaughtUp(temporary, original);
    }
    finishedCheckCount += isFinished ? 1 : 0;
    if (finishedCheckCount <= MAX_FINISHED_CHECK_COUNT
        || replicas.values().stream().anyMatch(Replica::isStepping)) {
      return false;
    }
    replicas.forEach(
        (streamId, temporary) ->
            temporary.getOutputs().passTo(requireNonNull(live.getReplicas().get(streamId))));
    return true;
  }

  void close() {
    runner.close();
    replicas.values().forEach(replica -> replica.discardState(ReplicaState.RETIRED));
  }

  /** A replica that waits for its state, code or inputs has a next tick too, but no output. */
  private boolean hasCaughtUp(Replica temporary, Replica original) {
    if (original.getReplicaState() == ReplicaState.RETIRED) {
      return temporary.getReplicaState() == ReplicaState.RETIRED;
    }
    return temporary.getReplicaState().isRunning()
        && temporary.getNextTick() != Replica.UNKNOWN_TICK
        && temporary.getNextTick() > requestedTick
        && temporary.getNextTick() + Rehearsal.MIN_STEP_COUNT >= original.getNextTick();
  }
}
