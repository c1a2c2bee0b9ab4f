package io.bumpless.protocol.api;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as the manager leader sees it at {@code unixUs}.
 *
 * @param timing null before the first network is applied
 * @param changes the unfinished changes and the latest finished ones, in submission order
 */
public record ClusterStatus(
    String leader,
    long unixUs,
    long epoch,
    @Nullable Timing timing,
    List<Node> nodes,
    List<Region> regions,
    List<ChangeStatus> changes) {

  /**
   * One node. Counts of events start at 0 when the node restarts.
   *
   * @param replicaCount the component replicas of a worker, or the input groups of a gateway
   * @param clockOffsetUs its wall clock minus the leader's
   * @param retainedBytes the size of a gateway's logs; it refuses inputs at the limit
   * @param clusterRevision the revision of its cluster file, or -1 if the leader does not know it
   */
  public record Node(
      String name,
      NodeRole role,
      String zone,
      boolean isUp,
      boolean isDrained,
      int replicaCount,
      long clockOffsetUs,
      long divergenceCount,
      long failedStepCount,
      long retainedBytes,
      long retentionLimitBytes,
      long clusterRevision,
      HistoryStatus history) {}

  /**
   * One region. Counts of cycles start again when a gateway restarts.
   *
   * @param degradedCount components and input groups that run with fewer replicas than declared
   * @param unavailableCount components without a ready replica, and groups without a majority
   * @param latencyUs the worst recent time from the start of a tick to its commands at a gateway
   * @param cutTick the last complete checkpoint, or 0
   */
  public record Region(
      String name,
      int substationCount,
      int componentCount,
      int degradedCount,
      int unavailableCount,
      long missedCycleCount,
      long latencyUs,
      long cutTick) {}
}
