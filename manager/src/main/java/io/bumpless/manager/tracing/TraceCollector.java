package io.bumpless.manager.tracing;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.Deployment;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import io.bumpless.model.Topology;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.TraceReply;
import io.bumpless.protocol.TraceRequest;
import io.bumpless.protocol.api.CyclePath;
import io.bumpless.protocol.api.LatencyStatus;
import io.bumpless.protocol.api.PhaseLatency;
import io.bumpless.protocol.api.Relocation;
import io.bumpless.protocol.trace.ClockEstimate;
import io.bumpless.protocol.trace.TraceSummary;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.trace.TopologyIndex;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The leader's view of the nodes' traces. Each node sends one summary a second, whatever the rate
 * of ticks, and events travel only for a critical path. See journal/tracing.md.
 */
public final class TraceCollector {
  /** Slightly under a second, so that the polls meet every point of a cycle. */
  private static final long POLL_INTERVAL_NS = 989_000_000;

  private static final int MAX_POLLS_PER_SLOT = 16;

  /** A node that has not reported for this long is not asked for events. */
  private static final long SILENCE_TIMEOUT_NS = 3_000_000_000L;

  /** Nodes are judged by this before the first network, whose placement avoids the slow ones. */
  private static final long USUAL_DEADLINE_US = 100_000;

  private static final long RECENT_RELOCATION_US = 600_000_000;

  private static final class NodeState {
    final ClockTracker clock = new ClockTracker();
    long answeredPollNs = Long.MIN_VALUE / 2;
  }

  private final Environment environment;
  private final Supplier<Deployment> deployments;
  private final Map<String, NodeState> nodes = new LinkedHashMap<>();
  private final PhaseHistory phases = new PhaseHistory();
  private final LatenessTracker lateness;
  private final PathFetcher paths;
  private final LateCycles lateCycles;
  private final long startNs;
  private final List<String> names;
  private long medianOffsetUs;
  private boolean isStopped;

  public TraceCollector(
      Environment environment, Topology topology, Supplier<Deployment> deployments) {
    this.environment = environment;
    this.deployments = deployments;
    startNs = environment.clock().getMonotonicNs();
    topology.nodes().stream()
        .filter(node -> node.role() != NodeRole.MANAGER)
        .forEach(node -> nodes.put(node.name(), new NodeState()));
    names = List.copyOf(nodes.keySet());
    TopologyIndex topologyIndex = new TopologyIndex(topology);
    lateness = new LatenessTracker(topologyIndex, environment.nodeName());
    paths = new PathFetcher(environment, topologyIndex, this::isReachable);
    lateCycles =
        new LateCycles(
            environment.random(),
            groupId -> findGroup(groupId).map(GroupPlan::getMajorityCount).orElse(0),
            late -> fetchPath(late.groupId(), late.substation(), late.tick(), late.latencyUs()));
  }

  public void start() {
    pollSlot(0);
  }

  public void stop() {
    isStopped = true;
  }

  public void handleReply(String node, TraceReply reply) {
    switch (reply) {
      case TraceReply.Report report -> handleReport(node, report);
      case TraceReply.Events events -> paths.handleEvents(events);
    }
  }

  /** Returns each reporting node's lateness against its peers, as of the last second. */
  public List<LatencyStatus.NodeLateness> getLatenesses() {
    return lateness.getLatenesses();
  }

  /** Returns the delay of each node that has been measured for long enough. It is immutable. */
  public Map<String, NodeDelay> getDelays() {
    return lateness.getDelays();
  }

  /** Returns the nodes whose lateness stays high. Any thread may call it. */
  public Set<String> getSlowNodes() {
    return lateness.getSlowNodes();
  }

  /** Returns true if a cycle was late in the last minute. */
  public boolean hasLateCycles() {
    return !lateCycles.listCauses().isEmpty();
  }

  /** {@code relocations} are the logged ones, oldest first. */
  public LatencyStatus describeLatency(List<Relocation> relocations) {
    long minUnixUs = environment.clock().getUnixUs() - RECENT_RELOCATION_US;
    return new LatencyStatus(
        lateCycles.listCauses(),
        getLatenesses(),
        phases.listRecent(),
        phases.listTotals(),
        PhaseLatency.BOUNDS_US,
        relocations.reversed().stream()
            .takeWhile(relocation -> relocation.unixUs() >= minUnixUs)
            .toList(),
        relocations.isEmpty() ? 0 : relocations.getLast().sequence());
  }

  /** Completes on the event loop, with nothing if no member of the group has the cycle's events. */
  public CompletableFuture<Optional<CyclePath>> fetchPath(
      int groupId, String substation, long tick, long maxCommandUs) {
    return findGroup(groupId)
        .map(
            group -> paths.fetchPath(substation, tick, maxCommandUs, group.gateways(), getTiming()))
        .orElse(CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Polls a few nodes at a time, because a burst would queue here and distort the round trips. */
  private void pollSlot(int slotIndex) {
    if (isStopped) {
      return;
    }
    if (slotIndex == 0) {
      evaluateReports();
    }
    int slotCount = Math.max(1, Math.ceilDiv(names.size(), MAX_POLLS_PER_SLOT));
    for (int index = slotIndex; index < names.size(); index += slotCount) {
      String node = names.get(index);
      environment
          .transport()
          .send(
              node,
              new TraceRequest.Poll(
                  environment.clock().getMonotonicNs(), getTiming(), estimateClock(node)));
    }
    environment
        .scheduler()
        .schedule(POLL_INTERVAL_NS / slotCount, () -> pollSlot((slotIndex + 1) % slotCount));
  }

  private void evaluateReports() {
    long nowNs = environment.clock().getMonotonicNs();
    phases.finishInterval();
    Timing timing = getTiming();
    lateness.evaluateNodes(
        nowNs, timing.equals(Timing.NONE) ? USUAL_DEADLINE_US : timing.deadlineUs());
    lateCycles.examineTicks(nowNs);
    medianOffsetUs = findMedianOffsetUs();
  }

  /**
   * Synchronized clocks are better than a round trip can show, so a smaller offset is not applied.
   */
  private ClockEstimate estimateClock(String node) {
    ClockEstimate estimate = requireNonNull(nodes.get(node)).clock.getEstimate();
    long offsetUs = estimate.equals(ClockEstimate.NONE) ? 0 : estimate.offsetUs() - medianOffsetUs;
    return Math.abs(offsetUs) <= estimate.errorUs()
        ? new ClockEstimate(0, estimate.errorUs() + Math.abs(offsetUs))
        : new ClockEstimate(offsetUs, estimate.errorUs());
  }

  private void handleReport(String node, TraceReply.Report report) {
    long nowNs = environment.clock().getMonotonicNs();
    NodeState state = nodes.get(node);
    if (state == null
        || report.pollNs() <= state.answeredPollNs
        || report.pollNs() < startNs
        || report.pollNs() > nowNs) {
      return;
    }
    state.answeredPollNs = report.pollNs();
    long oneWayUs = Math.ceilDiv(nowNs - report.pollNs(), 2000);
    state.clock.addSample(
        new ClockEstimate(report.unixUs() + oneWayUs - environment.clock().getUnixUs(), oneWayUs));
    lateness.addReport(node, nowNs, oneWayUs, report.summaries());
    for (TraceSummary summary : report.summaries()) {
      summary.phases().forEach(phases::addLatency);
      summary.lateTicks().forEach(late -> lateCycles.addReport(late, nowNs));
    }
  }

  /** The median node gives the cluster's time, so a leader with a wrong clock changes nothing. */
  private long findMedianOffsetUs() {
    long[] offsetsUs =
        nodes.values().stream()
            .map(state -> state.clock.getEstimate())
            .filter(estimate -> !estimate.equals(ClockEstimate.NONE))
            .mapToLong(ClockEstimate::offsetUs)
            .sorted()
            .toArray();
    return offsetsUs.length == 0 ? 0 : offsetsUs[offsetsUs.length / 2];
  }

  private boolean isReachable(String node) {
    NodeState state = nodes.get(node);
    return state != null
        && environment.clock().getMonotonicNs() - Math.max(startNs, state.answeredPollNs)
            < SILENCE_TIMEOUT_NS;
  }

  private Optional<GroupPlan> findGroup(int groupId) {
    return Optional.ofNullable(deployments.get().groups().get(groupId));
  }

  private Timing getTiming() {
    Deployment deployment = deployments.get();
    return deployment.getEpoch().number() == 0 ? Timing.NONE : deployment.network().timing();
  }
}
