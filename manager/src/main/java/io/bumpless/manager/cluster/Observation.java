package io.bumpless.manager.cluster;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.WorkerReport;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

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
    Set<String> lostNodes) {

  public boolean isUp(String node) {
    return workers.containsKey(node) || gateways.containsKey(node);
  }

  /** Returns true if {@code worker} has a caught-up replica of a component that it is assigned. */
  public boolean isCaughtUp(String worker, int streamId) {
    WorkerReport.Status status = workers.get(worker);
    return status != null
        && status.assignmentVersion() > 0
        && Arrays.binarySearch(status.laggingStreamIds(), streamId) < 0;
  }

  /** Returns true if that replica is caught up and can switch to its newest revision at once. */
  public boolean isPrepared(String worker, int streamId) {
    WorkerReport.Status status = workers.get(worker);
    return status != null
        && currentNodes.contains(worker)
        && isCaughtUp(worker, streamId)
        && Arrays.binarySearch(status.unpreparedStreamIds(), streamId) < 0;
  }

  /** Returns true while that replica copies or migrates its state. */
  public boolean isTransferring(String worker, int streamId) {
    WorkerReport.Status status = workers.get(worker);
    return status != null
        && status.transfers().stream().anyMatch(transfer -> transfer.streamId() == streamId);
  }

  /** Returns true if {@code worker} is up and has fsynced that snapshot or saved state. */
  public boolean hasSnapshot(String worker, int streamId, long tick) {
    WorkerReport.Status status = workers.get(worker);
    return status != null
        && currentNodes.contains(worker)
        && status.checkpoints().stream()
            .filter(checkpoint -> checkpoint.tick() == tick)
            .flatMapToInt(checkpoint -> Arrays.stream(checkpoint.streamIds()))
            .anyMatch(storedId -> storedId == streamId);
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
    long stateBytes = component.profile().stateBytes();
    for (String host : component.hosting().hosts()) {
      WorkerReport.Status status = workers.get(host);
      for (WorkerReport.StateSize size :
          status == null ? List.<WorkerReport.StateSize>of() : status.stateSizes()) {
        if (size.streamId() == component.streamId()) {
          stateBytes = Math.max(stateBytes, size.sizeBytes());
        }
      }
    }
    return stateBytes;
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
}
