package io.bumpless.worker.region;

import io.bumpless.engine.State;
import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.PreparationReport;
import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.worker.rehearsal.PreparationSet;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects what managers need to know of a worker's replicas. It states facts; the manager judges
 * them.
 */
public final class StatusBuilder {
  /** One failure rolls a change back, and each may hold a stack trace. */
  private static final int MAX_FAILURE_COUNT = 8;

  private final ReplicaServices services;
  private final Long2LongHashMap nextTicksByRegion;
  private final Map<Integer, List<Replica>> slowReplicasByRegion = new HashMap<>();
  private final IntArrayList laggingStreamIds = new IntArrayList();
  private final IntArrayList statelessStreamIds = new IntArrayList();
  private final IntArrayList divergedStreamIds = new IntArrayList();
  private final IntArrayList suspectStreamIds = new IntArrayList();

  private final List<ReplicaReport.Progress> regions = new ArrayList<>();
  private final List<ReplicaHistory> histories = new ArrayList<>();

  private final List<ReplicaReport.Crash> crashes = new ArrayList<>();
  private final List<WorkerReport.Failure> failures = new ArrayList<>();
  private final List<PreparationReport> preparations = new ArrayList<>();
  private final List<WorkerReport.Transfer> transfers = new ArrayList<>();
  private final List<WorkerReport.StateSize> stateSizes = new ArrayList<>();
  private final Map<Integer, String> unmigratedFormats = new TreeMap<>();

  public StatusBuilder(ReplicaServices services) {
    this.services = services;
    nextTicksByRegion = services.watchList().findNextTicks();
  }

  public WorkerReport.Status build(
      long id,
      long sequence,
      long incarnation,
      long uptimeS,
      long assignmentVersion,
      List<String> pendingArchiveSources) {
    stateSizes.sort(WorkerReport.StateSize.STREAM_ORDER);
    return new WorkerReport.Status(
        id,
        sequence,
        incarnation,
        uptimeS,
        services.environment().clock().getUnixUs(),
        assignmentVersion,
        new ReplicaReport(
            regions,
            sortIds(laggingStreamIds),
            sortIds(statelessStreamIds),
            sortIds(divergedStreamIds),
            sortIds(suspectStreamIds),
            crashes,
            histories,
            services.hub().getReport(),
            unmigratedFormats,
            services.store().isVerified()),
        preparations,
        failures,
        transfers,
        services.store().getReport(),
        stateSizes,
        services.hub().getDivergenceCount(),
        services.statistics().createReport(),
        services.environment().transport().getClusterRevision(),
        pendingArchiveSources);
  }

  /** {@code findRegion} returns null for a replica that is temporary or has left the worker. */
  void addRegions(
      Collection<RegionRunner> runners, Function<Replica, @Nullable RegionRunner> findRegion) {
    for (Replica replica : services.watchList().findReplicas()) {
      RegionRunner region = findRegion.apply(replica);
      if (region != null && !needsAllReplicas(region)) {
        addReplica(region, replica);
      }
    }
    for (RegionRunner region : runners) {
      if (needsAllReplicas(region)) {
        region.getReplicas().values().forEach(replica -> addReplica(region, replica));
      }
      int regionId = region.getPlan().regionId();
      addSlowReplicas(regionId);
      regions.add(
          new ReplicaReport.Progress(
              regionId,
              nextTicksByRegion.get(regionId),
              region.getRecoveries().getUnreceivedTick()));
      region.getRecoveries().collectProgress(transfers);
      if (region.isPlanApplied()) {
        crashes.addAll(region.listCrashes());
      }
    }
  }

  /**
   * A dispute that compares histories needs those of steady replicas too. Until a plan is applied,
   * a replica may still be in a fragment of another region.
   */
  private static boolean needsAllReplicas(RegionRunner region) {
    return region.getPlan().comparedTick() != 0 || !region.isPlanApplied();
  }

  private void addReplica(RegionRunner region, Replica replica) {
    int regionId = region.getPlan().regionId();
    if (replica.getReplicaState() != ReplicaState.LIVE || replica.getPlan().halt() != null) {
      if (replica.getReplicaState() != ReplicaState.RETIRED) {
        laggingStreamIds.addInt(replica.getStreamId());
      }
    } else if (replica.countSlackTicks() > 0) {
      slowReplicasByRegion.computeIfAbsent(regionId, _ -> new ArrayList<>()).add(replica);
    } else if (replica.getNextTick() < nextTicksByRegion.get(regionId)) {
      nextTicksByRegion.put(regionId, replica.getNextTick());
    }
    addFaults(replica);
    addLoadFailures(replica);
    addHistory(region, replica);
    addState(replica);
  }

  /**
   * A late slow replica is listed as lagging, so that the fast ones still count as current. Without
   * those, the slow ones stand for the progress of their region.
   */
  private void addSlowReplicas(int regionId) {
    long fastTick = nextTicksByRegion.get(regionId);
    Timing timing = services.epochs().getTiming();
    for (Replica replica : slowReplicasByRegion.getOrDefault(regionId, List.of())) {
      if (replica.getNextTick() == Replica.UNKNOWN_TICK) {
        continue;
      }
      long dueTick = replica.getNextTick() + replica.countSlackTicks();
      if (fastTick == Long.MAX_VALUE) {
        nextTicksByRegion.put(regionId, Math.min(dueTick, nextTicksByRegion.get(regionId)));
      } else if (dueTick + timing.countTicks(timing.deadlineUs()) < fastTick) {
        laggingStreamIds.addInt(replica.getStreamId());
      }
    }
  }

  private void addFaults(Replica replica) {
    ReplicaState state = replica.getReplicaState();
    if (state == ReplicaState.EMPTY || state == ReplicaState.DIVERGED) {
      statelessStreamIds.addInt(replica.getStreamId());
    }
    if (state == ReplicaState.DIVERGED) {
      divergedStreamIds.addInt(replica.getStreamId());
    }
    if (replica.isSuspect()) {
      suspectStreamIds.addInt(replica.getStreamId());
    }
  }

  private void addState(Replica replica) {
    State state = replica.getState();
    if (state != null && replica.hasUnmigratedState()) {
      unmigratedFormats.put(replica.getStreamId(), state.getFormat());
    }
    if (state != null && replica.hasReportedSize()) {
      stateSizes.add(
          new WorkerReport.StateSize(
              replica.getStreamId(), state.getSizeBytes(), state.getRecordCounts()));
    }
  }

  private void addHistory(RegionRunner region, Replica replica) {
    long comparedTick = region.getPlan().comparedTick();
    if (comparedTick != 0 && replica.getNextTick() > comparedTick) {
      histories.add(
          replica.getHistory().createReport(replica.getStreamId(), comparedTick, comparedTick));
    } else if (region.isPlanApplied()
        && region.isPlanApplied(replica.getStreamId())
        && replica.getPlan().halt() != null) {
      Optional.ofNullable(replica.getHaltReporter().createReport()).ifPresent(histories::add);
    }
  }

  private void addLoadFailures(Replica replica) {
    for (ReplicaRevision revision : replica.getRevisions().getAll()) {
      String reason = revision.getLoadFailure();
      if (reason != null
          && revision.getPlaceholder() == null
          && services.epochs().getActivationTick(revision.getEpoch()) != Epoch.NOT_ACTIVATED) {
        failures.add(
            new WorkerReport.Failure(
                revision.getEpoch(),
                replica.getStreamId(),
                failures.size() < MAX_FAILURE_COUNT
                    ? reason.replaceAll("\\s+", " ")
                    : "see the worker's log",
                /* isLoadFailure= */ true));
      }
    }
  }

  void addPreparations(PreparationSet set) {
    preparations.addAll(set.createReports());
    failures.addAll(set.listFailures(MAX_FAILURE_COUNT));
    transfers.addAll(set.listMigrations());
  }

  private static int[] sortIds(IntArrayList streamIds) {
    int[] sorted = streamIds.toIntArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
