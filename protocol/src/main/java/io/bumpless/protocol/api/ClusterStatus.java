package io.bumpless.protocol.api;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Timing;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as the manager leader sees it at {@code unixUs}.
 *
 * @param timing null before the first network is applied
 * @param changes the unfinished changes and the latest finished ones, in submission order
 * @param problems the most severe first
 */
public record ClusterStatus(
    String leader,
    long unixUs,
    long epoch,
    @Nullable Timing timing,
    List<Node> nodes,
    List<Region> regions,
    List<ChangeStatus> changes,
    List<Problem> problems,
    List<Safeguard> safeguards,
    LatencyStatus latency) {

  /** The summary of a region's problems. */
  public enum Health {
    HEALTHY,
    DEGRADED,
    UNAVAILABLE;

    public static Health fromProblems(List<Problem> problems) {
      return fromSeverities(problems.stream().map(Problem::severity).toList());
    }

    public static Health fromSeverities(Collection<Problem.Severity> severities) {
      Problem.Severity worst =
          severities.stream().max(Comparator.naturalOrder()).orElse(Problem.Severity.NOTICE);
      return switch (worst) {
        case NOTICE -> HEALTHY;
        case WARNING -> DEGRADED;
        case CRITICAL -> UNAVAILABLE;
      };
    }
  }

  /**
   * One node. Counts of events never fall while one manager leads.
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
   * One region. Its count of missed cycles survives restarts and changes of leader.
   *
   * @param degradedCount components and input groups with fewer recovered replicas than declared
   * @param unavailableCount components without a quorum, and groups without a majority or without
   *     on-time commands
   * @param latencyUs the worst recent time from the start of a tick to its commands at a gateway
   * @param missedCycleCount over the lives of its input groups
   * @param cutTick the last complete checkpoint, or 0
   * @param missedCycleCounter rises with each miss while one manager leads, and stays when groups
   *     join or leave the region
   * @param recentMissedCount its missed cycles in the last minute
   * @param areas empty unless it has several input groups
   */
  public record Region(
      String name,
      int substationCount,
      int componentCount,
      int degradedCount,
      int unavailableCount,
      long missedCycleCount,
      long latencyUs,
      long cutTick,
      Health health,
      boolean isMissedCountKnown,
      long missedCycleCounter,
      long recentMissedCount,
      List<Area> areas) {}

  /**
   * One input group of a region that has several, with the components that only its commands depend
   * on, or that depend only on its inputs.
   *
   * @param name that of the group
   * @param problemKinds the most severe first
   * @param recentMissedCount its missed cycles in the last minute
   */
  public record Area(
      String name,
      int substationCount,
      Health health,
      List<Problem.Kind> problemKinds,
      long latencyUs,
      long recentMissedCount) {}
}
