package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.WorkerReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds a region's complete cuts: ticks for which a quorum of each component's replicas has equal
 * snapshots, on two disks, and up to which every result is in the log of a majority of gateways. A
 * cut deletes the source of the restore points before it, so those must be on two disks too.
 */
final class CutPlanner {
  private final ReportIndex reports;
  private final Layout layout;
  private final Deployment deployment;
  private final Observation observation;
  private final SnapshotVote snapshots;
  private final Map<Integer, Long> unreceivedTicksByRegion = new HashMap<>();

  CutPlanner(ReportIndex reports) {
    this.reports = reports;
    layout = reports.layout;
    deployment = layout.getDesired().deployment();
    observation = reports.observation;
    snapshots = reports.snapshots;
    for (WorkerReport.Status status : observation.workers().values()) {
      for (ReplicaReport.Progress progress : status.replicas().regions()) {
        if (progress.unreceivedTick() != Long.MAX_VALUE) {
          unreceivedTicksByRegion.merge(progress.regionId(), progress.unreceivedTick(), Math::min);
        }
      }
    }
  }

  /**
   * Returns the newest complete cut of each applied region in {@code region}. The groups and
   * connections that an uncommitted change adds have no ticks yet, so no cut waits for them.
   */
  List<LogEntry.Cut> findCuts(Region region) {
    return region.groups().stream()
        .flatMap(
            group ->
                Stream.ofNullable(layout.getAppliedRegionMap().findRegion(group.groupId()))
                    .filter(applied -> applied.getId() == group.groupId()))
        .flatMap(applied -> findCut(region, applied).stream())
        .toList();
  }

  private Optional<LogEntry.Cut> findCut(Region region, Region applied) {
    List<DeployedComponent> components = applied.components();
    long resultTick = getResultTick(applied);
    NavigableSet<Long> candidates =
        findCandidates(region, applied, resultTick).tailSet(applied.getCutTick(), false);
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    long firstTick =
        components.stream()
            .mapToLong(component -> component.trust().disputes().firstCutTick())
            .reduce(getFirstActivationTick(applied), Math::max);
    long endTick =
        components.stream().mapToLong(this::findUnsavedActivationTick).min().orElse(Long.MAX_VALUE);
    return candidates.descendingSet().stream()
        .filter(tick -> tick >= firstTick && tick < endTick)
        .filter(tick -> !deletesAwaitedInputs(region, applied, tick))
        .flatMap(tick -> createCut(region, applied.groups(), components, tick).stream())
        .findFirst();
  }

  /**
   * A replica buffers only so many inputs while it copies a large state, and would have to copy it
   * again without the others. It delays a cut at most as long as whole snapshots would.
   */
  private boolean deletesAwaitedInputs(Region region, Region applied, long tick) {
    return tick >= unreceivedTicksByRegion.getOrDefault(region.getId(), Long.MAX_VALUE)
        && tick - Math.max(applied.getCutTick(), getFirstActivationTick(applied))
            < layout.getCheckpointSchedules().getLongestIntervalTicks(applied);
  }

  /**
   * A cut needs a snapshot of each component that runs, so one that always runs names all ticks.
   */
  private NavigableSet<Long> findCandidates(Region region, Region applied, long resultTick) {
    long cutTick = applied.getCutTick();
    NavigableSet<Long> candidates = new TreeSet<>();
    for (DeployedComponent component : applied.components()) {
      NavigableSet<Long> ticks = snapshots.getTicks(component.streamId()).headSet(resultTick, true);
      if (!component.isRemoved() && deployment.findRevisionAt(component, cutTick) != null) {
        return new TreeSet<>(ticks);
      }
      candidates.addAll(ticks);
    }
    // A region whose components are all removed has no snapshots, but is retired by a cut too.
    candidates.add(layout.getCheckpointSchedule(region).getLastTick(resultTick));
    return candidates;
  }

  private long getResultTick(Region region) {
    return region.groups().stream()
        .mapToLong(
            group -> Math.min(reports.getMajorityResultTick(group), findLastAppliedTick(group)))
        .min()
        .orElse(0);
  }

  /**
   * A committed change may have activated although the log lacks its tick. A member that reports no
   * such epoch has no result of it either, and the others report that tick.
   */
  private long findLastAppliedTick(GatewayAssignment.GroupPlan group) {
    long appliedEpoch = group.revisions().getLast().epoch().number();
    return observation.getMembers(group).values().stream()
        .flatMap(member -> member.unappliedEpochs().stream())
        .filter(epoch -> epoch.number() > appliedEpoch)
        .mapToLong(epoch -> epoch.activationTick() - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static long getFirstActivationTick(Region region) {
    return region.groups().stream()
        .mapToLong(group -> group.revisions().getFirst().epoch().activationTick())
        .min()
        .orElse(0);
  }

  /**
   * Returns the hosting of {@code component} without the snapshot replicas that {@code cut} does
   * not need.
   */
  Hosting releaseSnapshotReplicas(DeployedComponent component, LogEntry.Cut cut) {
    Hosting hosting = component.hosting();
    Integer digest = cut.digests().get(component.streamId());
    List<String> holders = digest == null ? List.of() : listHolders(component, cut.tick(), digest);
    return holders.size() < layout.getRequiredCopyCount()
        ? hosting
        : hosting.withSnapshotReplicas(
            holders.stream()
                .sorted(
                    Comparator.comparing(
                        holder ->
                            hosting.snapshotReplicas().contains(holder)
                                && layout.getDesired().drainedNodes().contains(holder)))
                .limit(layout.getRequiredCopyCount())
                .filter(hosting.snapshotReplicas()::contains)
                .toList());
  }

  /** Returns the first activation whose restore point is not durable, or {@link Long#MAX_VALUE}. */
  private long findUnsavedActivationTick(DeployedComponent component) {
    for (SavedStates.Snapshot snapshot : layout.getSavedStates().listRestorePoints(component)) {
      if (snapshot.digest() == null
          || observation
                  .listDigests(snapshot.holders(), snapshot.id().createSelector(snapshot.digest()))
                  .size()
              < layout.getRequiredCopyCount()) {
        return deployment.getActivationTick(snapshot.id().tick());
      }
    }
    return Long.MAX_VALUE;
  }

  private Optional<LogEntry.Cut> createCut(
      Region region,
      List<GatewayAssignment.GroupPlan> groups,
      List<DeployedComponent> components,
      long tick) {
    Map<Integer, Integer> digests = new TreeMap<>();
    for (DeployedComponent component : components) {
      if (deployment.findRevisionAt(component, tick) != null) {
        Optional<Integer> digest = findDigest(component, tick);
        if (digest.isEmpty()) {
          return Optional.empty();
        }
        digests.put(component.streamId(), digest.get());
      }
    }
    return Optional.of(
        new LogEntry.Cut(
            tick,
            components.stream().map(DeployedComponent::streamId).toList(),
            groups.stream().map(GatewayAssignment.GroupPlan::groupId).toList(),
            digests,
            components.stream().mapToLong(observation::getStateBytes).max().orElse(0),
            // The tick can precede the end of the pipelines.
            region.isPipelined()
                || components.stream()
                    .anyMatch(component -> component.hosting().hasUnconfirmedHosts())));
  }

  private Optional<Integer> findDigest(DeployedComponent component, long tick) {
    return SnapshotVote.findQuorumValue(
            component.hosting(), snapshots.getDigests(component.streamId(), tick))
        .filter(
            digest -> tick > component.cutTick() || digest.equals(component.trust().cutDigest()))
        .filter(
            digest -> listHolders(component, tick, digest).size() >= layout.getRequiredCopyCount());
  }

  /**
   * Hosts that an uncommitted change adds do not count, because a rollback deletes their snapshots.
   */
  private List<String> listHolders(DeployedComponent component, long tick, Integer digest) {
    Map<String, Integer> digests = snapshots.getDigests(component.streamId(), tick);
    return component.hosting().getHolders().stream()
        .filter(holder -> digest.equals(digests.get(holder)))
        .toList();
  }
}
