package io.bumpless.worker.region;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.State;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.runtime.Environment;
import io.bumpless.stream.StreamListener;
import io.bumpless.worker.code.CodeCache;
import io.bumpless.worker.rehearsal.PreparationSet;
import io.bumpless.worker.rehearsal.ReplicaDirectory;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.snapshot.IncrementalPolicy;
import io.bumpless.worker.snapshot.ReadableSnapshot;
import io.bumpless.worker.transfer.LiveStates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of one worker, by region. It makes them follow the assignment, and routes others'
 * requests to them.
 */
public final class ReplicaSet implements StreamListener, LiveStates, ReplicaDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSet.class);
  private static final int MAX_REPLAY_COUNT = 256;

  /** A replica, and what this worker knows about it from outside. */
  private static final class Member {
    final Replica replica;
    RegionRunner region;
    long restartGeneration;

    /** The last worker whose vote went against it, and the tick. */
    String lastReporter = "";

    long lastReportedTick;

    Member(Replica replica, RegionRunner region, long restartGeneration) {
      this.replica = replica;
      this.region = region;
      this.restartGeneration = restartGeneration;
    }
  }

  private final ReplicaServices services;
  private final PreparationSet preparations;
  private final Runnable onProgress;
  private final List<Replay> replays = new ArrayList<>();
  private final Map<Integer, RegionRunner> regions = new TreeMap<>();
  private final Int2ObjectHashMap<Member> members = new Int2ObjectHashMap<>();

  /** {@code onProgress} runs when the status may have changed. */
  public ReplicaSet(
      Environment environment, CodeCache codeCache, IncrementalPolicy policy, Runnable onProgress) {
    this.onProgress = onProgress;
    services =
        ReplicaServices.create(
            environment,
            codeCache,
            policy,
            this,
            () -> regions.values().forEach(RegionRunner::handleActivation));
    preparations = new PreparationSet(services, this, onProgress);
  }

  public ReplicaServices getServices() {
    return services;
  }

  public PreparationSet getPreparations() {
    return preparations;
  }

  public void applyUpdate(AssignmentUpdate update) {
    WorkerAssignment assignment = update.assignment;
    services.hub().setRoutes(update.routes);
    services.hub().setTiming(assignment.timing());
    services.jobs().setTiming(assignment.timing());
    services.savedStates().setAssignedStates(assignment.savedStates());
    boolean isConsistent = services.epochs().applyAssignment(assignment);
    Map<Integer, RegionRunner> unplanned = new TreeMap<>(regions);
    List<Integer> removedIds = new ArrayList<>();
    for (RegionUpdate regionUpdate : update.regions) {
      int regionId = regionUpdate.index().getPlan().regionId();
      unplanned.remove(regionId);
      RegionRunner region =
          regions.computeIfAbsent(
              regionId,
              _ -> new RegionRunner(services, regionUpdate.index(), preparations, onProgress));
      updateRegion(region, regionUpdate, isConsistent);
      removedIds.addAll(regionUpdate.removedIds());
    }
    regions.keySet().removeAll(unplanned.keySet());
    for (RegionRunner region : unplanned.values()) {
      removedIds.addAll(region.getReplicas().keySet());
      closeReplays(replay -> replay.isIn(region));
      region.close();
    }
    removedIds.forEach(this::removeIfUnassigned);
    replays.forEach(Replay::followPlan);
    preparations.applyPlans(update.preparations);
  }

  public void checkTimeouts() {
    regions.values().forEach(RegionRunner::checkTimeouts);
    closeReplays(Replay::checkTimeouts);
    replayMissingRestorePoints();
    preparations.checkTimeouts();
    services.outputLogs().trimLogs();
  }

  /** Describes the regions and their replicas to {@code status}. */
  public void collectStatus(StatusBuilder status) {
    status.addRegions(
        regions.values(),
        replica -> {
          Member member = members.get(replica.getStreamId());
          return member != null && member.replica == replica ? member.region : null;
        });
    status.addPreparations(preparations);
  }

  /**
   * Returns the components whose state is being copied from running peers, which have not failed to
   * supply it before.
   */
  public Set<Integer> findCopyingStreamIds() {
    return regions.values().stream()
        .flatMap(region -> region.getRecoveries().getCopyingReplicas().stream())
        .filter(replica -> !replica.isAwaitingCut())
        .map(Replica::getStreamId)
        .collect(Collectors.toSet());
  }

  @Override
  public @Nullable Replica findReplica(int streamId) {
    Member member = members.get(streamId);
    return member != null && member.region.isPlanApplied(streamId) ? member.replica : null;
  }

  @Override
  public long findCurrentTick(int regionId) {
    RegionRunner region = regions.get(regionId);
    return region == null ? Replica.UNKNOWN_TICK : region.findCurrentTick();
  }

  @Override
  public void runBetweenTicks(int streamId, Runnable action) {
    Member member = members.get(streamId);
    if (member != null && member.replica.isStepping()) {
      member.region.runBetweenTicks(List.of(member.replica), action);
    } else {
      action.run();
    }
  }

  /** Makes a replica take another state if its own follows from its wrong step of {@code tick}. */
  public void markDiverged(int streamId, long tick) {
    Member member = members.get(streamId);
    if (member != null && member.replica.hasStepped(tick)) {
      LOGGER.warn(
          "Replacing the state of {}, which differs from its peers' at tick={}",
          requireNonNull(member.replica.getRevisions().getByEpoch(0).getDefinition()).name(),
          tick);
      services.countPath(RecoveryPath.DIVERGED);
      member.replica.markSuspect();
      member.region.markDiverged(member.replica);
    }
  }

  @Override
  public void handleOutvoted(String subscriber, StreamMessage.Outvoted verdict) {
    Member member = members.get(verdict.streamId());
    if (member == null) {
      return;
    }
    if (verdict.isConclusive()
        || (!member.lastReporter.isEmpty()
            && !member.lastReporter.equals(subscriber)
            && member.lastReportedTick == verdict.tick())) {
      markDiverged(verdict.streamId(), verdict.tick());
    }
    member.lastReporter = subscriber;
    member.lastReportedTick = verdict.tick();
  }

  @Override
  public void handleReplay(int[] streamIds, long tick) {
    Member member = members.get(streamIds[0]);
    int[] missingIds =
        Arrays.stream(streamIds).filter(streamId -> !isCovered(streamId, tick)).toArray();
    if (member != null
        && tick > member.replica.getPlan().cutTick()
        && replays.size() < MAX_REPLAY_COUNT
        && Arrays.stream(streamIds).allMatch(member.region.getReplicas()::containsKey)
        && missingIds.length > 0) {
      LOGGER.info("Replaying for a consumer: streamId={} tick={}", streamIds[0], tick);
      services.countPath(RecoveryPath.REPLAYED_FOR_CONSUMER);
      replays.add(new Replay(services, member.region, missingIds, tick));
    }
  }

  @Override
  public long getNextTick(int streamId, long generation) {
    Member member = members.get(streamId);
    // The route of a disputed component may have a lower quorum than a copy of its state needs.
    return member != null
            && services.hub().getRoute(streamId).generation() == generation
            && member.replica.getPlan().halt() == null
            && isStarted(member.replica)
        ? member.replica.getNextTick()
        : 0;
  }

  @Override
  public boolean isInSlowStep(int streamId) {
    Member member = members.get(streamId);
    return member != null && member.replica.isInSlowStep();
  }

  @Override
  public void requestSnapshot(
      int streamId, long tick, Consumer<@Nullable ReadableSnapshot> onSnapshot) {
    requireNonNull(members.get(streamId))
        .replica
        .getSnapshotRequests()
        .addRequest(tick, onSnapshot);
  }

  /** Returns null unless this worker has a replica of {@code streamId}. */
  public @Nullable StreamRoute findRoute(int streamId) {
    return members.containsKey(streamId) ? services.hub().getRoute(streamId) : null;
  }

  public List<State> listIdleStates() {
    return regions.values().stream()
        .flatMap(region -> region.getReplicas().values().stream())
        .filter(replica -> !replica.isStepping())
        .flatMap(replica -> Stream.ofNullable(replica.getState()))
        .toList();
  }

  /** A replica that has skipped an activation, by copying its peers' state, has not saved it. */
  private void replayMissingRestorePoints() {
    record Activation(RegionRunner region, long tick) {}
    Map<Activation, IntArrayList> streamIdsByActivation = new LinkedHashMap<>();
    for (SavedStateId id : services.savedStates().listMissingVotes()) {
      Member member = members.get(id.getComponentStreamId());
      if (member != null
          && member.replica.getPlan().revisions().getFirst().epoch() < id.tick()
          && member.replica.hasPassedActivation(id.tick())
          && replays.stream().noneMatch(replay -> replay.willSave(id))) {
        streamIdsByActivation
            .computeIfAbsent(
                new Activation(member.region, services.epochs().getActivationTick(id.tick())),
                _ -> new IntArrayList())
            .addInt(id.getComponentStreamId());
      }
    }
    streamIdsByActivation.forEach(
        (activation, streamIds) -> {
          if (replays.size() < MAX_REPLAY_COUNT) {
            LOGGER.info(
                "Replaying for a restore point: streamId={} tick={}",
                streamIds.getInt(0),
                activation.tick());
            services.countPath(RecoveryPath.REPLAYED_FOR_RESTORE_POINT);
            replays.add(
                new Replay(
                    services, activation.region(), streamIds.toIntArray(), activation.tick()));
          }
        });
  }

  private boolean isCovered(int streamId, long tick) {
    Member member = members.get(streamId);
    return (member != null && member.replica.getOutputs().containsTick(tick))
        || replays.stream().anyMatch(replay -> replay.covers(streamId, tick));
  }

  private static boolean isStarted(Replica replica) {
    return replica.getState() != null && replica.getNextTick() != Replica.UNKNOWN_TICK;
  }

  /**
   * Discards the states that a resolution has invalidated, or all of them unless the epochs are
   * consistent.
   */
  private void updateRegion(RegionRunner region, RegionUpdate update, boolean isConsistent) {
    Set<Replica> invalidated = new LinkedHashSet<>();
    for (int streamId : update.interruptedIds()) {
      WorkerAssignment.ComponentPlan component =
          requireNonNull(update.index().findComponent(streamId));
      Member member =
          members.computeIfAbsent(
              streamId,
              _ ->
                  new Member(
                      new Replica(component, services, services.statistics().addReplica(streamId)),
                      region,
                      component.restartGeneration()));
      if (member.restartGeneration != component.restartGeneration()) {
        invalidated.add(member.replica);
      }
      member.restartGeneration = component.restartGeneration();
      member.region = region;
      region.addReplica(member.replica);
    }
    region.applyUpdate(update);
    if (!isConsistent) {
      invalidated.addAll(region.getReplicas().values());
    }
    if (!invalidated.isEmpty()) {
      closeReplays(
          replay ->
              invalidated.stream()
                  .anyMatch(replica -> replay.covers(replica.getStreamId(), Long.MAX_VALUE)));
      region.discardStates(invalidated);
    }
  }

  /** A replica that has only moved to another region stays. */
  private void removeIfUnassigned(int streamId) {
    Member member = requireNonNull(members.get(streamId));
    if (!member.region.getReplicas().containsKey(streamId)) {
      closeReplays(replay -> replay.covers(streamId, Long.MAX_VALUE));
      runBetweenTicks(streamId, member.replica::release);
      services.statistics().removeReplica(streamId);
      members.remove(streamId);
    }
  }

  private void closeReplays(Predicate<Replay> isEnded) {
    for (Replay replay : List.copyOf(replays)) {
      if (isEnded.test(replay)) {
        replays.remove(replay);
        replay.close();
      }
    }
  }
}
