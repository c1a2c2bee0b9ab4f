package io.bumpless.manager.shadow;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.NodeMonitor;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.manager.state.Region;
import io.bumpless.manager.state.Transition;
import io.bumpless.model.ShadowReport;
import io.bumpless.model.Topology;
import io.bumpless.protocol.ShadowPlan;
import io.bumpless.protocol.WorkerCommand;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shadow run going in each region of each held change, and holds their latest reports. None
 * of this is replicated: a new leader finds a run by polling its worker, or starts it again.
 */
public final class ShadowCoordinator {
  private static final long POLL_INTERVAL_NS = 500_000_000;
  private static final long RESTART_INTERVAL_NS = 5_000_000_000L;

  /** Choosing a worker takes time in proportion to the network. */
  private static final int MAX_PLACEMENTS_PER_POLL = 8;

  private static final class Run {
    final String changeId;
    final String region;
    @Nullable String worker;
    long reservedBytes;
    long nextStartNs = Long.MIN_VALUE;
    boolean isStartNeeded;
    ShadowReport report = ShadowReport.createEmpty();

    /** By stream, the applied revisions of its members when it was started. */
    Map<Integer, Long> liveEpochs = Map.of();

    Run(String changeId, String region) {
      this.changeId = changeId;
      this.region = region;
    }
  }

  private final Environment environment;
  private final Topology topology;
  private final NodeMonitor monitor;
  private Map<ShadowPlan.Id, Run> runs = new LinkedHashMap<>();
  private long nextPollNs = Long.MIN_VALUE;

  public ShadowCoordinator(Environment environment, Topology topology, NodeMonitor monitor) {
    this.environment = environment;
    this.topology = topology;
    this.monitor = monitor;
  }

  public List<ChangeStatus.ShadowRun> listRuns(String changeId) {
    return runs.values().stream()
        .filter(run -> run.changeId.equals(changeId))
        .map(
            run ->
                new ChangeStatus.ShadowRun(
                    run.region, Objects.requireNonNullElse(run.worker, ""), run.report))
        .toList();
  }

  public void handleStatus(String worker, WorkerReport.ShadowStatus status) {
    Run run = runs.get(status.id());
    if (run != null && worker.equals(run.worker)) {
      run.isStartNeeded = status.report() == null;
      run.report = Objects.requireNonNullElseGet(status.report(), ShadowReport::createEmpty);
    }
  }

  public void pollRuns(Layout layout, ChangeQueue changes) {
    long nowNs = environment.clock().getMonotonicNs();
    if (nowNs < nextPollNs) {
      return;
    }
    nextPollNs = nowNs + POLL_INTERVAL_NS;
    Map<ShadowPlan.Id, Region> regions = updateRuns(layout, changes);
    if (regions.isEmpty()) {
      return;
    }
    ShadowPlacement placement = new ShadowPlacement(layout, monitor.observe(), topology);
    evictRuns(placement.computeSpareBytes(), layout.getDesired().deployment());
    int placementCount = 0;
    for (Map.Entry<ShadowPlan.Id, Region> held : regions.entrySet()) {
      ShadowPlan.Id id = held.getKey();
      Run run = requireNonNull(runs.get(id));
      boolean needsWorker = run.worker == null;
      if ((needsWorker || run.isStartNeeded)
          && nowNs >= run.nextStartNs
          && placementCount++ < MAX_PLACEMENTS_PER_POLL) {
        ShadowScope scope = createScope(layout.getDesired(), run.changeId, held.getValue());
        run.nextStartNs = nowNs + RESTART_INTERVAL_NS;
        if (needsWorker) {
          chooseWorker(run, scope, placement);
        } else {
          run.liveEpochs =
              collectEpochs(
                  layout.getDesired().deployment(),
                  scope.getMembers().stream().map(DeployedComponent::streamId));
          placement
              .createPlan(scope, id, requireNonNull(run.worker))
              .ifPresent(plan -> sendCommand(run, new WorkerCommand.StartShadow(plan)));
        }
      }
      sendCommand(run, new WorkerCommand.PollShadow(id));
    }
  }

  /** A run compares one change with the live network, without the other transitions. */
  private static ShadowScope createScope(DesiredState desired, String changeId, Region region) {
    Transition transition = requireNonNull(desired.findTransition(changeId));
    Deployment overlap = desired.createOverlapWith(transition);
    return new ShadowScope(
        new Region(
            region.groups().stream()
                .flatMap(group -> Stream.ofNullable(overlap.groups().get(group.groupId())))
                .toList(),
            region.components().stream()
                .flatMap(each -> Stream.ofNullable(overlap.components().get(each.streamId())))
                .toList()),
        transition.epoch());
  }

  private static Map<Integer, Long> collectEpochs(
      Deployment deployment, Stream<Integer> streamIds) {
    return streamIds
        .flatMap(streamId -> Stream.ofNullable(deployment.components().get(streamId)))
        .collect(
            Collectors.toMap(
                DeployedComponent::streamId, component -> component.revisions().getLast().epoch()));
  }

  /** Makes {@link #runs} match the held changes, and returns the region of each. */
  private Map<ShadowPlan.Id, Region> updateRuns(Layout layout, ChangeQueue changes) {
    Map<ShadowPlan.Id, Region> regions = new LinkedHashMap<>();
    Map<ShadowPlan.Id, Run> obsolete = runs;
    runs = new LinkedHashMap<>();
    for (Transition transition : layout.getDesired().transitions()) {
      Change change = changes.find(transition.changeId());
      if (change == null || change.state() != ChangeState.HELD) {
        continue;
      }
      for (Region region : layout.getRegions()) {
        if (!region.findGroupIds(transition).isEmpty()) {
          ShadowPlan.Id id = new ShadowPlan.Id(transition.preparedEpoch(), region.getId());
          regions.put(id, region);
          runs.put(
              id,
              Objects.requireNonNullElseGet(
                  obsolete.remove(id), () -> new Run(transition.changeId(), region.getName())));
        }
      }
    }
    obsolete.forEach((id, run) -> sendCommand(run, new WorkerCommand.StopShadow(id)));
    return regions;
  }

  /**
   * Takes each run off a worker that is down, drained or short of memory. Admission and repair do
   * not count shadow runs, so that a held change never blocks them. It also ends a run once another
   * change has replaced a live version that the run repeats.
   */
  private void evictRuns(Map<String, Long> spareBytes, Deployment deployment) {
    runs.forEach(
        (id, run) -> {
          if (run.worker == null) {
            return;
          }
          long remainingBytes = spareBytes.getOrDefault(run.worker, -1L) - run.reservedBytes;
          if (remainingBytes >= 0
              && run.liveEpochs.equals(
                  collectEpochs(deployment, run.liveEpochs.keySet().stream()))) {
            spareBytes.put(run.worker, remainingBytes);
          } else {
            sendCommand(run, new WorkerCommand.StopShadow(id));
            run.worker = null;
            run.liveEpochs = Map.of();
          }
        });
  }

  private void chooseWorker(Run run, ShadowScope scope, ShadowPlacement placement) {
    if (scope.isEmpty()) {
      run.report = run.report.withStopReason("the change affects no live component or command");
      return;
    }
    Map<String, Long> reservedBytes = new HashMap<>();
    runs.values().stream()
        .filter(other -> other.worker != null)
        .forEach(other -> reservedBytes.merge(other.worker, other.reservedBytes, Long::sum));
    run.worker = placement.chooseWorker(scope, reservedBytes).orElse(null);
    run.reservedBytes = placement.getRequiredBytes(scope);
    if (run.worker == null) {
      run.report =
          run.report.withStopReason(
              "no worker has "
                  + run.reservedBytes
                  + " bytes of memory to spare for copies of the states");
    } else {
      run.nextStartNs = Long.MIN_VALUE;
    }
  }

  private void sendCommand(Run run, WorkerCommand command) {
    if (run.worker != null) {
      environment.transport().send(run.worker, Transport.TrafficClass.BULK, command);
    }
  }
}
