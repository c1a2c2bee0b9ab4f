package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.ReplicaHistory;
import io.bumpless.protocol.ReplicaReport;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the nodes that follow the newest assignment report against replicas. */
public final class ReportIndex {
  public final Layout layout;
  public final Observation observation;
  public final SnapshotVote snapshots;

  private final Map<Integer, Map<String, Long>> disputedTicks = new HashMap<>();
  private final Map<Integer, Map<String, List<StreamReport.Delivery>>> deliveries = new HashMap<>();
  private final Map<Integer, Map<String, ReplicaReport.Crash>> crashes = new HashMap<>();
  private final Map<Integer, Map<String, ReplicaHistory>> histories = new HashMap<>();
  private final Map<String, Integer> silenceCounts = new HashMap<>();
  private final Set<String> suspects = new HashSet<>();

  private final Set<SilentGateways.Link> silentLinks;

  ReportIndex(Layout layout, Observation observation, Set<SilentGateways.Link> silentLinks) {
    this.silentLinks = silentLinks;
    this.layout = layout;
    this.observation = observation;
    snapshots = new SnapshotVote(observation);
    observation.gateways().forEach((gateway, status) -> addStreams(gateway, status.streams()));
    observation.workers().forEach((worker, status) -> addReplicas(worker, status.replicas()));
  }

  /** Returns the components of {@code region} that are applied. A resolution changes no others. */
  List<DeployedComponent> listApplied(Region region) {
    Map<Integer, DeployedComponent> applied = layout.getDesired().deployment().components();
    return region.components().stream()
        .flatMap(component -> Stream.ofNullable(applied.get(component.streamId())))
        .toList();
  }

  /** Returns, by subscriber, the first tick of {@code component} for which it finds no quorum. */
  public Map<String, Long> getDisputedTicks(DeployedComponent component) {
    return disputedTicks.getOrDefault(component.streamId(), Map.of());
  }

  /** Returns the last value of a stopped component that each gateway has passed on. */
  public List<StreamReport.Delivery> getDeliveries(DeployedComponent component) {
    return deliveries.getOrDefault(component.streamId(), Map.of()).values().stream()
        .flatMap(List::stream)
        .toList();
  }

  public List<StreamReport.Delivery> getDeliveries(DeployedComponent component, String gateway) {
    return deliveries.getOrDefault(component.streamId(), Map.of()).getOrDefault(gateway, List.of());
  }

  public Deployment getDeployment() {
    return layout.getDesired().deployment();
  }

  /** Returns a generation that is higher than any logged one. */
  public long getNextGeneration() {
    return layout.getDesired().version();
  }

  public boolean isCurrentOrLost(String node) {
    return observation.currentNodes().contains(node) || observation.lostNodes().contains(node);
  }

  /** Returns true if {@code host} has been down, or without inputs, for the repair delay. */
  public boolean isLost(String host, DeployedComponent component) {
    return observation.lostNodes().contains(host) || hasLostInputs(host, component);
  }

  /**
   * Returns true if a majority of each group is up, and all that are up follow the newest
   * assignment.
   */
  public boolean hasGatewayReports(Region region) {
    return region.groups().stream()
        .filter(group -> getDeployment().groups().containsKey(group.groupId()))
        .allMatch(
            group ->
                observation.getMembers(group).size() >= group.getMajorityCount()
                    && observation
                        .currentNodes()
                        .containsAll(observation.getMembers(group).keySet()));
  }

  /** Returns the tick up to which a majority of {@code group} has fsynced the results. */
  public long getMajorityResultTick(GroupPlan group) {
    long[] ticks =
        observation.getMembers(group).values().stream()
            .mapToLong(GatewayReport.GroupStatus::resultTick)
            .sorted()
            .toArray();
    int index = ticks.length - group.getMajorityCount();
    return index < 0 ? 0 : ticks[index];
  }

  /** Returns the groups with a substation that {@code component} commands in any revision. */
  public List<GroupPlan> listCommandGroups(Region region, DeployedComponent component) {
    return region.groups().stream()
        .filter(
            group ->
                group.revisions().stream()
                    .flatMap(revision -> revision.substations().stream())
                    .anyMatch(substation -> substation.commandStreamId() == component.streamId()))
        .toList();
  }

  /**
   * Returns true if {@code worker} has reached no running gateway of a group in the region of
   * {@code component} for the repair delay.
   */
  boolean hasLostInputs(String worker, DeployedComponent component) {
    Region region = layout.findRegion(component.streamId());
    return !silentLinks.isEmpty()
        && region != null
        && region.groups().stream()
            .map(group -> observation.getMembers(group).keySet())
            .anyMatch(
                gateways ->
                    !gateways.isEmpty()
                        && gateways.stream()
                            .allMatch(
                                gateway ->
                                    silentLinks.contains(
                                        new SilentGateways.Link(worker, gateway))));
  }

  /** Returns the workers that get no inputs, although a peer of one of their replicas does. */
  Set<String> findIsolatedWorkers() {
    Set<String> workers = new HashSet<>();
    if (silentLinks.isEmpty()) {
      return workers;
    }
    for (DeployedComponent component : getDeployment().components().values()) {
      List<String> hosts = component.hosting().hosts();
      if (hosts.stream()
          .anyMatch(host -> observation.isUp(host) && !hasLostInputs(host, component))) {
        hosts.stream().filter(host -> hasLostInputs(host, component)).forEach(workers::add);
      }
    }
    return workers;
  }

  public Map<String, ReplicaReport.Crash> getCrashes(DeployedComponent component) {
    return crashes.getOrDefault(component.streamId(), Map.of());
  }

  /** Returns, by worker, the histories that a dispute has requested. */
  public Map<String, ReplicaHistory> getHistories(int streamId) {
    return histories.getOrDefault(streamId, Map.of());
  }

  /**
   * Returns true if this manager cannot reach {@code worker}, but no subscriber misses it. The
   * fault may then be the manager's own link.
   */
  boolean isHeardOnlyByConsumers(String worker) {
    return !observation.isUp(worker) && observation.checks().isReachable(worker);
  }

  /** Returns the hosting of {@code component} with the hosts that pending changes add. */
  public Hosting getOverlapHosting(DeployedComponent component) {
    return layout.getOverlap().getComponent(component.streamId()).hosting();
  }

  /**
   * Returns true if {@code host} lacks inputs that a peer has stepped, and does not answer its
   * subscribers. One of those may itself be cut off, so it counts alone only with a single gateway.
   */
  boolean isCutOff(String host, DeployedComponent component) {
    int silenceCount = silenceCounts.getOrDefault(host, 0);
    return silenceCount > 0
        && layout.getOverlap().groups().values().stream()
            .allMatch(group -> silenceCount >= group.getMajorityCount())
        && !observation.isCaughtUp(host, component.streamId())
        && component.hosting().hosts().stream()
            .anyMatch(peer -> observation.isCaughtUp(peer, component.streamId()));
  }

  /** Returns true if a subscriber distrusts {@code worker}, or it distrusts its own replica. */
  boolean isSuspect(String worker, int streamId) {
    WorkerReport.Status status = observation.workers().get(worker);
    return suspects.contains(worker)
        || (status != null
            && Arrays.binarySearch(status.replicas().suspectStreamIds(), streamId) >= 0);
  }

  /** Returns true if a holder that is up has the state from which {@code component} replays. */
  public boolean hasBaseSnapshot(DeployedComponent component) {
    TransferMessage.Selector snapshot = layout.findBaseSnapshot(component);
    return snapshot == null
        || snapshots.getDigests(snapshot.streamId(), snapshot.minTick()).values().stream()
            .anyMatch(snapshot::acceptsDigest);
  }

  /**
   * Returns true if {@code worker} is up, and its replica neither has a state nor is loading one.
   */
  public boolean isStateless(String worker, int streamId) {
    WorkerReport.Status status = observation.workers().get(worker);
    return status != null
        && Arrays.binarySearch(status.replicas().statelessStreamIds(), streamId) >= 0;
  }

  private void addReplicas(String worker, ReplicaReport report) {
    addStreams(worker, report.streams());
    if (observation.currentNodes().contains(worker)) {
      report
          .crashes()
          .forEach(
              crash ->
                  crashes
                      .computeIfAbsent(crash.streamId(), _ -> new TreeMap<>())
                      .put(worker, crash));
      report
          .histories()
          .forEach(
              history ->
                  histories
                      .computeIfAbsent(history.streamId(), _ -> new TreeMap<>())
                      .put(worker, history));
    }
  }

  private void addStreams(String node, StreamReport report) {
    suspects.addAll(report.suspects());
    report.silentPublishers().forEach(publisher -> silenceCounts.merge(publisher, 1, Integer::sum));
    if (observation.currentNodes().contains(node)) {
      report
          .disputes()
          .forEach(
              dispute ->
                  disputedTicks
                      .computeIfAbsent(dispute.streamId(), _ -> new TreeMap<>())
                      .merge(node, dispute.tick(), Math::min));
      report
          .deliveries()
          .forEach(
              delivery ->
                  deliveries
                      .computeIfAbsent(delivery.streamId(), _ -> new TreeMap<>())
                      .computeIfAbsent(node, _ -> new ArrayList<>())
                      .add(delivery));
    }
  }
}
