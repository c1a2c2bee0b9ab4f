package io.bumpless.manager.maintenance;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.dispute.DisputeResolver;
import io.bumpless.manager.migration.FormatOneCuts;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.SavedStates;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves what replicas cannot, repairs them and records cuts. None of that is part of an epoch,
 * so none waits for a change.
 */
public final class Maintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Maintainer.class);

  /** Between rounds while some replica lags, or after the desired state has changed. */
  private static final long BUSY_INTERVAL_NS = 450_000_000;

  private static final long IDLE_INTERVAL_NS = 1_400_000_000;

  /**
   * Both apply to one version of the desired state, so a round proposes only one of them.
   *
   * @param needsPause see {@link ChangePause}
   */
  private record Round(Resolution resolution, LogEntry.Maintain maintenance, boolean needsPause) {}

  private enum RarePath {
    RESTORE_POINT_DISCARDED
  }

  private final LeaderContext context;
  private final HostConfirmations confirmations = new HostConfirmations();
  private final SilentGateways silentGateways = new SilentGateways();
  private final IsolatedWorkers isolatedWorkers = new IsolatedWorkers();
  private final RepairSchedule repairSchedule = new RepairSchedule();
  private final ChangePause changePause = new ChangePause();
  private boolean isRunning;

  /** Cuts are recorded together, because each entry costs every manager an fsync. */
  private long nextCutNs;

  private long lastVersion;
  private long lastRoundNs;
  private Set<String> lastWorkers = Set.of();

  public Maintainer(LeaderContext context) {
    this.context = context;
  }

  /** Returns true while changes should leave the desired state as it is. */
  public boolean isWaitingForChanges() {
    return changePause.isActive(getMonotonicNs());
  }

  /** Starts one round off the event loop, unless one is running or none is due. */
  public void startRound(Layout layout) {
    if (isRunning) {
      return;
    }
    Observation observation = context.monitor().observe();
    if (getMonotonicNs() - lastRoundNs < getIntervalNs(layout, observation)) {
      return;
    }
    isRunning = true;
    lastVersion = layout.getDesired().version();
    lastWorkers = observation.workers().keySet();
    lastRoundNs = getMonotonicNs();
    Set<Integer> committedGroupIds =
        context.getState().getCommittedTransitions().stream()
            .flatMap(transition -> transition.groups().stream())
            .map(GatewayAssignment.GroupPlan::groupId)
            .collect(Collectors.toSet());
    Set<SilentGateways.Link> silentLinks =
        silentGateways.updateLinks(
            observation, lastRoundNs, context.settings().repairDelay().toNanos());
    boolean allowsCuts = getMonotonicNs() >= nextCutNs;
    context
        .environment()
        .scheduler()
        .submit(
            Scheduler.Executor.BULK,
            () ->
                planRound(
                    new ReportIndex(layout, observation, silentLinks),
                    committedGroupIds,
                    allowsCuts),
            round -> finishRound(round, layout, observation));
  }

  /**
   * A region may be stalled until the next round if there is a dispute, or a worker has just
   * failed.
   */
  private long getIntervalNs(Layout layout, Observation observation) {
    if (layout.hasDispute()
        || isWaitingForChanges()
        || observation.hasDisputes()
        || !observation.workers().keySet().containsAll(lastWorkers)) {
      return 0;
    }
    boolean isIdle =
        layout.getDesired().version() == lastVersion
            && observation.workers().values().stream()
                .allMatch(status -> status.replicas().laggingStreamIds().length == 0);
    return isIdle ? IDLE_INTERVAL_NS : BUSY_INTERVAL_NS;
  }

  private Round planRound(ReportIndex reports, Set<Integer> committedGroupIds, boolean allowsCuts) {

    DesiredState desired = reports.layout.getDesired();
    Set<Integer> unusualRegionIds = RegionScreen.findUnusualRegionIds(reports);
    Map<Integer, Hosting> hostings =
        new TreeMap<>(planRepairs(reports, !unusualRegionIds.isEmpty()));
    confirmations.startRound();
    Resolution resolution = new Resolution();
    Resolution postponed = new Resolution();
    boolean hasDispute = false;
    CutPlanner cutPlanner = new CutPlanner(reports);
    List<LogEntry.Cut> cuts = new ArrayList<>();
    for (Region region : reports.layout.getRegions()) {
      boolean keepsHosts =
          hostings.isEmpty()
              || region.components().stream()
                  .noneMatch(component -> hostings.containsKey(component.streamId()));
      // A committed change may have started components whose activation tick is not in the log yet.
      boolean isStable =
          keepsHosts
              && region.groups().stream()
                  .noneMatch(group -> committedGroupIds.contains(group.groupId()));
      boolean isDisputed =
          unusualRegionIds.contains(region.getId())
              && resolveRegion(reports, region, resolution, isStable ? resolution : postponed);
      hasDispute |= isDisputed;
      if (allowsCuts && keepsHosts && !isDisputed) {
        for (LogEntry.Cut cut : cutPlanner.findCuts(region)) {
          cuts.add(cut);
          cut.streamIds().stream()
              .map(desired.deployment()::getComponent)
              .filter(component -> !component.hosting().snapshotReplicas().isEmpty())
              .forEach(
                  component ->
                      hostings.put(
                          component.streamId(),
                          cutPlanner.releaseSnapshotReplicas(component, cut)));
        }
      }
    }
    List<SavedStates.Snapshot> savedSnapshots =
        new SavedStatePlanner(context.topology(), reports).planSnapshots();
    Map<Integer, Hosting> replacedHostings = new TreeMap<>();
    hostings
        .keySet()
        .forEach(
            streamId ->
                replacedHostings.put(
                    streamId, desired.deployment().getComponent(streamId).hosting()));
    return new Round(
        resolution,
        new LogEntry.Maintain(desired.version(), hostings, cuts, savedSnapshots, replacedHostings),
        !resolution.isEmpty()
            || !postponed.isEmpty()
            || (hasDispute && !reports.observation.areAllNodesCurrent()));
  }

  private Map<Integer, Hosting> planRepairs(ReportIndex reports, boolean isUnusual) {
    DesiredState desired = reports.layout.getDesired();
    Observation observation = isolatedWorkers.addToLostNodes(reports, lastRoundNs);
    Set<String> slowNodes = context.traces().getSlowNodes();
    if (!repairSchedule.startRound(desired, observation, slowNodes, isUnusual, lastRoundNs)) {
      return Map.of();
    }
    Map<Integer, Hosting> hostings =
        new RepairPlanner(context.topology(), observation, desired)
            .planHostings(reports.layout, slowNodes, context.repairs());
    if (hostings.isEmpty()) {
      repairSchedule.recordIdleRound();
    }
    return hostings;
  }

  /** Adds what is due in {@code region} to the two resolutions. Returns true if it is disputed. */
  private boolean resolveRegion(
      ReportIndex reports, Region region, Resolution resolution, Resolution disputeResolution) {
    List<DeployedComponent> components = reports.listApplied(region);
    DisputeResolver disputes = new DisputeResolver(reports, region, components, disputeResolution);
    boolean isDisputed = disputes.isDisputed();
    disputes.advanceDispute();
    QuorumResolver.resolve(
        reports,
        components,
        isDisputed,
        context.settings().repairDelay(),
        component -> confirmations.isConfirmed(reports, region, component),
        resolution);
    components.forEach(component -> FormatOneCuts.recordDigest(reports, component, resolution));
    return isDisputed;
  }

  private void finishRound(Round round, Layout layout, Observation observation) {
    isRunning = false;
    changePause.recordRound(round.needsPause(), observation.areAllNodesCurrent(), getMonotonicNs());
    LogEntry.Maintain maintenance = round.maintenance();
    if (!round.resolution().isEmpty()) {
      LogEntry.Resolve entry =
          round
              .resolution()
              .createEntry(
                  maintenance.baseVersion(), context.createOrigin(LogEntry.Origin.MANAGER));
      entry
          .descriptions()
          .forEach(description -> LOGGER.warn("Proposing a resolution: {}", description));
      round.resolution().getKinds().forEach(context.environment().pathCounter()::countPath);
      context.propose(entry);
      return;
    }
    if (!maintenance.cuts().isEmpty()) {
      nextCutNs =
          getMonotonicNs() + layout.getCheckpointSchedules().getShortestInterval().toNanos() / 2;
    }
    for (SavedStates.Snapshot snapshot : maintenance.savedSnapshots()) {
      if (snapshot.isDiscarded()) {
        LOGGER.warn(
            "Discarding the restore point {}: its replicas have no common state", snapshot.id());
        context.environment().pathCounter().countPath(RarePath.RESTORE_POINT_DISCARDED);
      }
    }
    if (!maintenance.hostings().isEmpty()) {
      LOGGER.info(
          "Changing the hosts or snapshot replicas of {} components",
          maintenance.hostings().size());
    }
    if (!maintenance.hostings().isEmpty()
        || !maintenance.cuts().isEmpty()
        || !maintenance.savedSnapshots().isEmpty()) {
      context.propose(maintenance);
    }
  }

  private long getMonotonicNs() {
    return context.environment().clock().getMonotonicNs();
  }
}
