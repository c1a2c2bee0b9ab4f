package io.bumpless.worker.recovery;

import io.bumpless.engine.State;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.stream.Subscription;
import io.bumpless.worker.fragment.Fragment;
import io.bumpless.worker.fragment.FragmentHost;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which replicas of one region need another state: those that have none, cannot get their
 * next inputs, or would need longer to catch up than to copy. That covers a new component, a move,
 * a repair, a restart and a divergence.
 */
public final class RecoverySet {
  private static final long COPY_LATENCY_US = 500_000;
  private static final long COPY_BYTES_PER_US = 100;
  private static final long STALL_INTERVAL_NS = 3_000_000_000L;

  private final ReplicaServices services;
  private final FragmentHost host;
  private final BiConsumer<Collection<Replica>, Runnable> betweenTicks;
  private final List<Recovery> recoveries = new ArrayList<>();
  private Map<Fragment, Long> ticksAtStallCheck = Map.of();
  private long nextStallCheckNs;
  private long unreceivedTick = Long.MAX_VALUE;

  /**
   * {@code betweenTicks} runs an action once none of the given replicas is in the middle of a tick.
   */
  public RecoverySet(
      ReplicaServices services,
      FragmentHost host,
      BiConsumer<Collection<Replica>, Runnable> betweenTicks) {
    this.services = services;
    this.host = host;
    this.betweenTicks = betweenTicks;
  }

  /** Starts to get a state for each of {@code replicas} that has none. Call it between ticks. */
  public void recoverEmptyReplicas(Collection<Replica> replicas) {
    List<Replica> fromCut = new ArrayList<>();
    List<Replica> unactivated = new ArrayList<>();
    List<Replica> fromPeers = new ArrayList<>();
    Set<Replica> recovering = collectReplicas(_ -> true);
    for (Replica replica : replicas) {
      if (!replica.getReplicaState().needsState() || recovering.contains(replica)) {
        continue;
      }
      if (replica.getReplayTick() == Replica.UNKNOWN_TICK) {
        unactivated.add(replica);
      } else if (replica.getRevisions().getRemovalTick() <= replica.getPlan().cutTick()) {
        replica.retire();
      } else if (mustRecompute(replica) || mustSaveRemovedState(replica)) {
        fromCut.add(replica);
      } else if (replica.getRevisions().getRemovalTick() != Epoch.NOT_ACTIVATED) {
        replica.retire();
      } else {
        fromPeers.add(replica);
      }
    }
    for (List<Replica> group : List.of(unactivated, fromCut)) {
      if (!group.isEmpty()) {
        addRecovery(group, 1, () -> {}).loadCut();
      }
    }
    askPeers(fromPeers, 1, () -> {});
  }

  /** Lets failed recoveries start again, and helps the fragments that are stalled or far behind. */
  public void checkFragments(Collection<Fragment> fragments) {
    recoveries.removeIf(Recovery::isEnded);
    Set<Replica> recovering = collectReplicas(_ -> true);
    List<Replica> stalled = new ArrayList<>();
    List<Replica> lagging = new ArrayList<>();
    List<Subscription> expiredInputs = new ArrayList<>();
    Set<Fragment> unmoved = findUnmovedFragments(fragments);
    unreceivedTick = Long.MAX_VALUE;
    for (Fragment fragment : fragments) {
      if (fragment.checkProgress()) {
        continue;
      }
      Replica first = fragment.getReplicas().getFirst();
      if (isAwaitingBacklog(fragment, first)) {
        unreceivedTick =
            Math.min(unreceivedTick, fragment.getNextTick() + fragment.getBacklogTicks());
      }
      if (first.getState() == null
          || first.getNextTick() != fragment.getNextTick()
          || !Collections.disjoint(recovering, fragment.getReplicas())) {
        continue;
      }
      fragment.refetchInvalidInputs();
      if (first.getPlan().halt() != null && first.getNextTick() <= first.getPlan().cutTick()) {
        betweenTicks.accept(
            fragment.getReplicas(), addRecovery(fragment.getReplicas(), 1, () -> {})::loadCut);
      } else if (mustRecompute(first)) {
        fragment.findExpiredInputs().forEach(Subscription::requestReplay);
      } else if (expiredInputs.addAll(fragment.findExpiredInputs())) {
        stalled.addAll(fragment.getReplicas());
      } else if (isCopyFaster(fragment)
          || (unmoved.contains(fragment) && !fragment.isInSlowStep())) {
        lagging.addAll(fragment.getReplicas());
      }
    }
    Runnable requestReplay =
        () ->
            expiredInputs.stream()
                .filter(Subscription::isExpired)
                .forEach(Subscription::requestReplay);
    askPeers(stalled, 1, requestReplay);
    lagging.removeAll(new HashSet<>(stalled));
    askPeers(lagging, services.epochs().getTiming().countTicks(COPY_LATENCY_US), () -> {});
  }

  /** Cancels the recoveries that include a replica that {@code isAffected} accepts. */
  public void cancelRecoveries(Predicate<Replica> isAffected) {
    for (Recovery recovery : List.copyOf(recoveries)) {
      if (recovery.getReplicas().stream().anyMatch(isAffected)) {
        recoveries.remove(recovery);
        recovery.cancel();
      }
    }
  }

  /** Returns the replicas that are getting their state from running peers. */
  public Set<Replica> getCopyingReplicas() {
    return collectReplicas(Recovery::isCopying);
  }

  /** Returns the {@link ReplicaReport.Progress#unreceivedTick} as of the last check. */
  public long getUnreceivedTick() {
    return unreceivedTick;
  }

  public void collectProgress(List<WorkerReport.Transfer> transfers) {
    recoveries.forEach(recovery -> recovery.collectProgress(transfers));
  }

  /** Whatever stops a fragment, it takes its peers' state if a quorum of them has gone on. */
  private Set<Fragment> findUnmovedFragments(Collection<Fragment> fragments) {
    long nowNs = services.environment().clock().getMonotonicNs();
    if (nowNs < nextStallCheckNs) {
      return Set.of();
    }
    nextStallCheckNs = nowNs + STALL_INTERVAL_NS;
    Map<Fragment, Long> previous = ticksAtStallCheck;
    ticksAtStallCheck =
        fragments.stream()
            .filter(fragment -> fragment.getReplicas().getFirst().getState() != null)
            .collect(Collectors.toMap(fragment -> fragment, Fragment::getNextTick));
    return fragments.stream()
        .filter(fragment -> previous.getOrDefault(fragment, 0L) == fragment.getNextTick())
        .collect(Collectors.toSet());
  }

  private Set<Replica> collectReplicas(Predicate<Recovery> filter) {
    return recoveries.isEmpty()
        ? Set.of()
        : recoveries.stream()
            .filter(filter)
            .flatMap(recovery -> recovery.getReplicas().stream())
            .collect(Collectors.toSet());
  }

  /** Returns true if the purpose of {@code replica} is to step every tick after the cut. */
  private boolean mustRecompute(Replica replica) {
    return host.isTemporary() || replica.getPlan().halt() != null;
  }

  private boolean mustSaveRemovedState(Replica replica) {
    return replica.getRevisions().getRemovalTick() != Epoch.NOT_ACTIVATED
        && services.savedStates().hasMissingVote(replica.getStreamId());
  }

  /** Returns true if {@code first} has or gets a state, and can still get the ticks after it. */
  private static boolean isAwaitingBacklog(Fragment fragment, Replica first) {
    ReplicaState state = first.getReplicaState();
    return (state == ReplicaState.LOADING || state == ReplicaState.CATCHING_UP)
        && first.getNextTick() == fragment.getNextTick()
        && fragment.getNextTick() + fragment.getBacklogTicks() > first.getPlan().cutTick();
  }

  /** A copy is no faster than the last one was, or one slow copy would cause the next. */
  private static boolean isCopyFaster(Fragment fragment) {
    long savedUs = fragment.getBacklogTicks() * fragment.getWcetUs() - COPY_LATENCY_US;
    return savedUs > fragment.getReplicas().getFirst().getLoadDurationNs() / 1000
        && fragment.getReplicas().stream()
                    .flatMap(replica -> Stream.ofNullable(replica.getState()))
                    .mapToLong(State::getSizeBytes)
                    .sum()
                / COPY_BYTES_PER_US
            < savedUs;
  }

  private void askPeers(List<Replica> replicas, long minGainTicks, Runnable onNoNewerState) {
    // A slow component gets its state apart, because its peers may be in a long step.
    record Sources(StreamRoute route, int slowStreamId) {}
    Map<Sources, List<Replica>> groups = new LinkedHashMap<>();
    // During a change, a replica belongs to one fragment of each epoch.
    Set<Replica> distinct = new TreeSet<>(Comparator.comparingInt(Replica::getStreamId));
    distinct.addAll(replicas);
    for (Replica replica : distinct) {
      int streamId = replica.getStreamId();
      groups
          .computeIfAbsent(
              new Sources(
                  services.hub().getRoute(streamId), replica.countSlackTicks() > 0 ? streamId : 0),
              _ -> new ArrayList<>())
          .add(replica);
    }
    groups.values().forEach(group -> addRecovery(group, minGainTicks, onNoNewerState).askPeers());
  }

  private Recovery addRecovery(List<Replica> replicas, long minGainTicks, Runnable onNoNewerState) {
    recoveries.add(
        new Recovery(
            services,
            replicas,
            action -> betweenTicks.accept(replicas, action),
            minGainTicks,
            onNoNewerState));
    return recoveries.getLast();
  }
}
