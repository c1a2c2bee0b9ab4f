package io.bumpless.manager.maintenance;

import io.bumpless.manager.cluster.Layout;
import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Hosting;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.RecordedOutputs;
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
final class Evidence {
  final Layout layout;
  final Observation observation;
  final SnapshotVote snapshots;

  private final Map<Integer, Map<String, Long>> disputedTicks = new HashMap<>();
  private final Map<Integer, Set<Long>> fencedEndTicks = new HashMap<>();
  private final Map<Integer, Long> commandEndTicks = new HashMap<>();
  private final Map<Integer, Long> linkEndTicks = new HashMap<>();
  private final Map<Integer, Map<String, Long>> crashTicks = new HashMap<>();
  private final Map<Integer, Map<String, ReplicaReport.Checksum>> haltChecksums = new HashMap<>();
  private final Map<String, Integer> silenceCounts = new HashMap<>();
  private final Map<Integer, Map<String, List<RecordedOutputs>>> recordedOutputs = new HashMap<>();
  private final Set<String> suspects = new HashSet<>();

  private final Set<SilentGateways.Link> silentLinks;

  Evidence(Layout layout, Observation observation, Set<SilentGateways.Link> silentLinks) {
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
  Map<String, Long> getDisputedTicks(DeployedComponent component) {
    return disputedTicks.getOrDefault(component.streamId(), Map.of());
  }

  /** Returns the ticks before which gateways have accepted the values of a fenced component. */
  Set<Long> getFencedEndTicks(int streamId) {
    return fencedEndTicks.getOrDefault(streamId, Set.of());
  }

  /** Returns the highest of the {@link StreamReport#commandEnds} of {@code streamId}, or 0. */
  long getCommandEndTick(int streamId) {
    return commandEndTicks.getOrDefault(streamId, 0L);
  }

  /** Returns the highest of the {@link StreamReport#linkEnds} of {@code streamId}, or 0. */
  long getLinkEndTick(int streamId) {
    return linkEndTicks.getOrDefault(streamId, 0L);
  }

  /** Returns, by worker, the outputs of {@code component} that a resolution has requested. */
  Map<String, List<RecordedOutputs>> getRecordedOutputs(DeployedComponent component) {
    return recordedOutputs.getOrDefault(component.streamId(), Map.of());
  }

  /** Returns true if {@code worker} is up, and no step fails on its machine. */
  boolean canRecompute(String worker) {
    WorkerReport.Status status = observation.workers().get(worker);
    return status != null && status.replicas().crashes().isEmpty();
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

  Map<String, Long> getCrashTicks(DeployedComponent component) {
    return crashTicks.getOrDefault(component.streamId(), Map.of());
  }

  Map<String, ReplicaReport.Checksum> getHaltChecksums(DeployedComponent component) {
    return haltChecksums.getOrDefault(component.streamId(), Map.of());
  }

  /**
   * Returns true if this manager cannot reach {@code worker}, but no subscriber misses it. The
   * fault may then be the manager's own link.
   */
  boolean isHeardOnlyByConsumers(String worker) {
    return !observation.isUp(worker) && observation.checks().isReachable(worker);
  }

  /** Returns the hosting of {@code component} with the hosts that pending changes add. */
  Hosting getOverlapHosting(DeployedComponent component) {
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
  boolean hasBaseImage(DeployedComponent component) {
    TransferMessage.Selector image = layout.findBaseImage(component);
    return image == null
        || snapshots.getDigests(image.streamId(), image.minTick()).values().stream()
            .anyMatch(image::acceptsDigest);
  }

  /**
   * Returns true if {@code worker} is up, and its replica neither has a state nor is loading one.
   */
  boolean isStateless(String worker, int streamId) {
    WorkerReport.Status status = observation.workers().get(worker);
    return status != null
        && Arrays.binarySearch(status.replicas().statelessStreamIds(), streamId) >= 0;
  }

  private void addReplicas(String worker, ReplicaReport report) {
    addStreams(worker, report.streams());
    if (observation.currentNodes().contains(worker)) {
      for (RecordedOutputs outputs : report.recordedOutputs()) {
        recordedOutputs
            .computeIfAbsent(outputs.streamId(), _ -> new TreeMap<>())
            .computeIfAbsent(worker, _ -> new ArrayList<>())
            .add(outputs);
      }
      report
          .crashes()
          .forEach(
              crash ->
                  crashTicks
                      .computeIfAbsent(crash.streamId(), _ -> new TreeMap<>())
                      .put(worker, crash.tick()));
      report
          .haltChecksums()
          .forEach(
              checksum ->
                  haltChecksums
                      .computeIfAbsent(checksum.streamId(), _ -> new TreeMap<>())
                      .put(worker, checksum));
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
          .fencedEnds()
          .forEach(
              end ->
                  fencedEndTicks
                      .computeIfAbsent(end.streamId(), _ -> new HashSet<>())
                      .add(end.tick()));
      report
          .commandEnds()
          .forEach(end -> commandEndTicks.merge(end.streamId(), end.tick(), Math::max));
      report.linkEnds().forEach(end -> linkEndTicks.merge(end.streamId(), end.tick(), Math::max));
    }
  }
}
