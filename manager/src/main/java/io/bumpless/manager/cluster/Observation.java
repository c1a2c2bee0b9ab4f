package io.bumpless.manager.cluster;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.protocol.WorkerReport;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the leader knows of the gateways and workers at one instant. It is immutable.
 *
 * @param workers the last report of each worker that is up
 * @param gateways the last report of each gateway that is up
 * @param currentNodes the nodes that are up and follow the newest assignment
 * @param lostNodes the nodes that have been down for long enough to be replaced
 */
public record Observation(
    Map<String, WorkerReport.Status> workers,
    Map<String, GatewayReport.Status> gateways,
    Set<String> currentNodes,
    Set<String> lostNodes,
    ReplicaChecks checks) {

  /** Returns true if each node that is up follows the newest assignment. */
  public boolean areAllNodesCurrent() {
    return currentNodes.size() == gateways.size() + workers.size();
  }

  public boolean isUp(String node) {
    return workers.containsKey(node) || gateways.containsKey(node);
  }

  /** Returns true if {@code worker} is up, and has run for less than {@code duration}. */
  public boolean hasStartedWithin(String worker, Duration duration) {
    WorkerReport.Status status = workers.get(worker);
    return status != null && status.uptimeS() < duration.toSeconds();
  }

  /**
   * Returns true if {@code worker} has a live replica of a component that it is assigned, and keeps
   * up with the sealed ticks.
   */
  public boolean isCaughtUp(String worker, int streamId) {
    WorkerReport.Status status = workers.get(worker);
    return status != null
        && Arrays.binarySearch(status.replicas().laggingStreamIds(), streamId) < 0
        && checks.isCurrent(worker, status.replicas(), streamId);
  }

  /**
   * Returns true if that replica can stand in for any other: it is caught up, its outputs reach
   * their consumers, and the state from which it would replay is on its own disk.
   */
  public boolean isRecovered(String worker, DeployedComponent component) {
    return checks.isReachable(worker) && canReplaceFormerHost(worker, component);
  }

  /** Like {@link #isRecovered}, but a minority of gateways may be cut off from all workers. */
  public boolean canReplaceFormerHost(String worker, DeployedComponent component) {
    return isCaughtUp(worker, component.streamId())
        && checks.isReachableAsTarget(worker)
        && checks.hasBaseSnapshot(requireNonNull(workers.get(worker)), component);
  }

  /** Returns true if that replica was found wrong, and has no other state yet. */
  public boolean isDiverged(String worker, int streamId) {
    WorkerReport.Status status = workers.get(worker);
    return status != null
        && Arrays.binarySearch(status.replicas().divergedStreamIds(), streamId) >= 0;
  }

  /** Returns true if any node reports frames without a quorum, or a step that it could not run. */
  public boolean hasDisputes() {
    return gateways.values().stream().anyMatch(status -> !status.streams().disputes().isEmpty())
        || workers.values().stream()
            .map(WorkerReport.Status::replicas)
            .anyMatch(
                report -> !report.streams().disputes().isEmpty() || !report.crashes().isEmpty());
  }

  /** Returns true while that replica copies or migrates its state. */
  public boolean isTransferring(String worker, int streamId) {
    WorkerReport.Status status = workers.get(worker);
    return status != null
        && status.transfers().stream().anyMatch(transfer -> transfer.streamId() == streamId);
  }

  /**
   * Returns the digest of the selected snapshot, of one tick, on each of {@code holders} that is up
   * and has fsynced it.
   */
  public List<Integer> listDigests(Collection<String> holders, TransferMessage.Selector snapshot) {
    return holders.stream()
        .filter(currentNodes::contains)
        .flatMap(holder -> Stream.ofNullable(workers.get(holder)))
        .flatMap(
            status -> Stream.ofNullable(status.findDigest(snapshot.streamId(), snapshot.minTick())))
        .filter(snapshot::acceptsDigest)
        .toList();
  }

  /** Returns the reports of the members of {@code group} that are up, by gateway. */
  public Map<String, GatewayReport.GroupStatus> getMembers(GatewayAssignment.GroupPlan group) {
    Map<String, GatewayReport.GroupStatus> members = new LinkedHashMap<>();
    for (String gateway : group.gateways()) {
      GatewayReport.Status status = gateways.get(gateway);
      for (GatewayReport.GroupStatus member :
          status == null ? List.<GatewayReport.GroupStatus>of() : status.groups()) {
        if (member.groupId() == group.groupId()) {
          members.put(gateway, member);
        }
      }
    }
    return members;
  }

  /** Returns the gateways of {@code group} that are up and vote. */
  public List<String> getVoters(GatewayAssignment.GroupPlan group) {
    return getMembers(group).entrySet().stream()
        .filter(member -> member.getValue().isVoter())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the size that a replica reports, or else the size of the initial state. */
  public long getStateBytes(DeployedComponent component) {
    return Math.max(
        component.profile().stateBytes(),
        findStateSize(component).map(WorkerReport.StateSize::sizeBytes).orElse(0L));
  }

  /** Returns the largest state size that a replica of {@code component} reports. */
  public Optional<WorkerReport.StateSize> findStateSize(DeployedComponent component) {
    return component.hosting().hosts().stream()
        .flatMap(host -> Stream.ofNullable(workers.get(host)))
        .flatMap(status -> Stream.ofNullable(status.findStateSize(component.streamId())))
        .max(Comparator.comparingLong(WorkerReport.StateSize::sizeBytes));
  }

  /** Returns the format of the state, which is not the declared one after a failed migration. */
  public String getStateFormat(DeployedComponent component) {
    return component.hosting().hosts().stream()
        .flatMap(host -> Stream.ofNullable(workers.get(host)))
        .flatMap(
            status ->
                Stream.ofNullable(status.replicas().unmigratedFormats().get(component.streamId())))
        .findFirst()
        .orElse(component.profile().stateFormat());
  }

  /** Returns the median of the gateways' wall clocks, so that no single wrong clock matters. */
  public long getMedianUnixUs(long ownUnixUs) {
    long[] times =
        LongStream.concat(
                LongStream.of(ownUnixUs),
                gateways.values().stream().mapToLong(GatewayReport.Status::unixUs))
            .sorted()
            .toArray();
    return times[(times.length - 1) / 2];
  }

  /**
   * Returns true if every host of {@code component} fails to load its revision of {@code epoch}.
   */
  public boolean isUnloadable(DeployedComponent component, long epoch) {
    return component.hosting().hosts().stream()
        .allMatch(
            host ->
                listLoadFailures(host, component.streamId()).stream()
                    .anyMatch(failure -> failure.epoch() == epoch));
  }

  /** Returns the activated revisions of a component that {@code worker} cannot load. */
  public List<WorkerReport.Failure> listLoadFailures(String worker, int streamId) {
    WorkerReport.Status status = workers.get(worker);
    return status == null || status.failures().isEmpty()
        ? List.of()
        : status.failures().stream()
            .filter(failure -> failure.streamId() == streamId && failure.isLoadFailure())
            .toList();
  }
}
