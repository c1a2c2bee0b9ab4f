package io.bumpless.manager.cluster;

import io.bumpless.manager.ManagerSettings;
import io.bumpless.manager.assignment.AssignmentDelta;
import io.bumpless.manager.health.ReportTotals;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.AssignmentMessage;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Environment;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The leader's link to gateways and workers: it polls them, detects failures and sends assignments.
 */
public final class NodeMonitor {

  private final Environment environment;
  private final Topology topology;
  private final LayoutTracker layouts;
  private final FailureDetector failures;
  private final long startNs;
  private final Map<String, NodeState> nodes = new LinkedHashMap<>();
  private final ReportTotals totals = new ReportTotals();
  private final WorkerPoller poller;
  private @Nullable Layout layout;

  public NodeMonitor(Environment environment, Topology topology, ManagerSettings settings) {
    this.environment = environment;
    this.topology = topology;
    poller = new WorkerPoller(environment);
    layouts = new LayoutTracker(environment.scheduler(), topology, settings.checkpointInterval());
    this.startNs = environment.clock().getMonotonicNs();
    for (Topology.Node node : topology.nodes()) {
      if (node.role() != NodeRole.MANAGER) {
        nodes.put(node.name(), new NodeState(environment, node, layouts));
      }
    }
    failures = new FailureDetector(environment.clock(), nodes.values(), settings.repairDelay());
  }

  public ReportTotals getTotals() {
    return totals;
  }

  /** Returns the newest layout that has been built, if any. */
  public @Nullable Layout getLayout() {
    return layout;
  }

  /**
   * Returns the layout of {@code desired}, or null while it is being built; {@code onBuilt} runs
   * after that.
   */
  public @Nullable Layout updateLayout(DesiredState desired, Runnable onBuilt) {
    return layouts.updateLayout(
        desired,
        (built, deltasByNode) -> {
          installLayout(built, deltasByNode);
          onBuilt.run();
        });
  }

  public void handleMissingBase(String node, AssignmentMessage.MissingBase message) {
    NodeState state = nodes.get(node);
    if (state != null) {
      state.sender.handleMissingBase(message.attempt());
    }
  }

  public void pollWorkers() {
    failures.recordOutages();
    boolean isPauseMasked = isFullyRedundant(NodeRole.WORKER);
    boolean isClusterNew = layout != null && layout.getDesired().getTiming().equals(Timing.NONE);
    poller.startRound(
        nodes.values().stream().filter(state -> state.node.role() == NodeRole.WORKER).toList(),
        isPauseMasked,
        isClusterNew);
  }

  public void pollGateways() {
    boolean isPauseMasked = isFullyRedundant(NodeRole.GATEWAY);
    long referenceUnixUs = environment.clock().getUnixUs();
    for (String gateway : topology.getNames(NodeRole.GATEWAY)) {
      environment
          .transport()
          .send(gateway, new GatewayCommand.Poll(getMonotonicNs(), isPauseMasked, referenceUnixUs));
    }
  }

  /** Takes a {@link WorkerReport.Status} or a {@link WorkerReport.StatusDelta}. */
  public void handleWorkerStatus(String worker, Message message) {
    WorkerReport.Status status = poller.decodeStatus(worker, message);
    if (status == null) {
      return;
    }
    NodeState state =
        recordAnswer(worker, status.sequence(), status.assignmentVersion(), status.unixUs());
    if (state != null) {
      state.workerStatus = status;
      totals.addReport(worker, status);
      state.clusterRevision = status.clusterRevision();
    }
  }

  public void handleStatus(String gateway, GatewayReport.Status status) {
    NodeState state =
        recordAnswer(gateway, status.sequence(), status.assignmentVersion(), status.unixUs());
    if (state != null) {
      state.gatewayStatus = status;
      totals.addReport(gateway, status);
      state.clusterRevision = status.clusterRevision();
    }
  }

  /** Returns true while this new leader cannot tell yet which nodes are down. */
  public boolean isInGracePeriod() {
    return failures.isInGracePeriod();
  }

  /** Returns true while some node is down, but has not been for the repair delay. */
  public boolean hasUndecidedNodes() {
    return failures.hasUndecidedNodes();
  }

  /** Like {@link #hasUndecidedNodes}, for workers that are not retired. */
  public boolean hasUndecidedWorkers() {
    return failures.hasUndecidedWorkers();
  }

  public Observation observe() {
    Map<String, WorkerReport.Status> workers = new LinkedHashMap<>();
    Map<String, GatewayReport.Status> gateways = new LinkedHashMap<>();
    Set<String> currentNodes = new HashSet<>();
    Set<String> lostNodes = new HashSet<>();
    topology.removedNodes().forEach(node -> lostNodes.add(node.name()));
    long commonRevision =
        nodes.values().stream()
            .filter(failures::isUp)
            .mapToLong(state -> state.clusterRevision)
            .min()
            .orElse(0);
    nodes.forEach(
        (name, state) -> {
          if (failures.isUp(state) && !isJoining(state, commonRevision)) {
            Optional.ofNullable(state.workerStatus).ifPresent(status -> workers.put(name, status));
            Optional.ofNullable(state.gatewayStatus)
                .ifPresent(status -> gateways.put(name, status));
            if (state.sender.isAcknowledged()) {
              currentNodes.add(name);
            }
          } else if (failures.isLost(state)) {
            lostNodes.add(name);
          }
        });
    return new Observation(
        workers,
        gateways,
        currentNodes,
        lostNodes,
        new ReplicaChecks(layout, gateways.values(), workers.values()));
  }

  /** Returns the revision of a node's cluster file, or -1 if it is down or another manager. */
  public long getClusterRevision(String node) {
    if (node.equals(environment.nodeName())) {
      return environment.transport().getClusterRevision();
    }
    NodeState state = nodes.get(node);
    return state != null && failures.isUp(state) ? state.clusterRevision : -1;
  }

  /** Returns true if {@code node} has created its status after {@code monotonicNs}. */
  public boolean hasReportedSince(String node, long monotonicNs) {
    NodeState state = nodes.get(node);
    return state != null && state.answeredPollNs > monotonicNs;
  }

  /** Returns a node's wall clock minus this one's, at the middle of its last poll. */
  public long getClockOffsetUs(String node) {
    NodeState state = nodes.get(node);
    return state == null ? 0 : state.clockOffsetUs;
  }

  /** A poll's sequence is the time at which it was sent. Returns null for an outdated answer. */
  private @Nullable NodeState recordAnswer(
      String name, long pollNs, long assignmentVersion, long unixUs) {
    NodeState state = nodes.get(name);
    if (state == null
        || pollNs < Math.max(startNs, state.answeredPollNs)
        || pollNs > getMonotonicNs()) {
      return null;
    }
    if (pollNs > state.answeredPollNs) {
      state.clockOffsetUs =
          unixUs - environment.clock().getUnixUs() + (getMonotonicNs() - pollNs) / 2000;
    }
    state.answeredPollNs = pollNs;
    state.sender.setReportedVersion(assignmentVersion);
    if (failures.isUp(state)) {
      state.sender.sendIfDue();
    }
    return state;
  }

  private boolean isFullyRedundant(NodeRole role) {
    Set<String> usedNodes = layout == null ? Set.of() : layout.getUsedNodes();
    return nodes.values().stream()
        .filter(state -> state.node.role() == role && usedNodes.contains(state.node.name()))
        .allMatch(state -> failures.isUp(state) && !isRecovering(state));
  }

  private static boolean isRecovering(NodeState state) {
    return (state.workerStatus != null
            && state.workerStatus.replicas().laggingStreamIds().length > 0)
        || (state.gatewayStatus != null
            && !state.gatewayStatus.groups().stream().allMatch(GatewayReport.GroupStatus::isVoter));
  }

  private void installLayout(Layout built, Map<String, AssignmentDelta> deltasByNode) {
    if (layout == null || !layout.getAppliedRegionMap().hasSameEdges(built.getAppliedRegionMap())) {
      totals.retainComponents(built.getDesired().deployment().components().keySet());
    }
    layout = built;
    for (NodeState state : nodes.values()) {
      state.isRetired = built.isRetired(state.node.name());
      AssignmentDelta delta = deltasByNode.get(state.node.name());
      if (delta != null) {
        state.sender.addDelta(built.getDesired().version(), delta, failures.isUp(state));
      }
    }
  }

  /** A new machine gets no work while a node that would have to connect to it does not know it. */
  private boolean isJoining(NodeState state, long commonRevision) {
    return state.node.revision() > commonRevision
        && (layout == null || !layout.getUsedNodes().contains(state.node.name()));
  }

  private long getMonotonicNs() {
    return environment.clock().getMonotonicNs();
  }
}
