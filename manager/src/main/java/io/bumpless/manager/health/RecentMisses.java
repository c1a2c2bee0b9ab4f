package io.bumpless.manager.health;

import io.bumpless.protocol.GatewayReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Selects the member of a group whose counts of the last minute's misses are shown. A member counts
 * only since its restart, or since it joined the group.
 */
public final class RecentMisses {
  private static final long INTERVAL_US = 1_000_000;
  private static final long WINDOW_US = 62 * INTERVAL_US;

  /**
   * By group, when this process of a gateway began to count; 0 if before this leader's election.
   */
  private record Counting(long incarnation, long unixUs, Map<Integer, Long> startsUs) {}

  private final Map<String, Counting> countingByGateway = new HashMap<>();

  void addReport(String gateway, GatewayReport.Status status) {
    Counting previous = countingByGateway.get(gateway);
    Map<Integer, Long> knownStartsUs =
        previous != null && previous.incarnation == status.incarnation()
            ? previous.startsUs
            : Map.of();
    Map<Integer, Long> startsUs = new HashMap<>();
    for (GatewayReport.GroupStatus group : status.groups()) {
      startsUs.put(
          group.groupId(),
          knownStartsUs.getOrDefault(group.groupId(), previous == null ? 0 : status.unixUs()));
    }
    countingByGateway.put(gateway, new Counting(status.incarnation(), status.unixUs(), startsUs));
  }

  /**
   * Returns the missed cycles by substation. It takes the median of the members that have counted
   * longest, so that a member with a wrong clock or a slow link changes nothing.
   */
  public Map<String, Long> countMisses(Map<String, GatewayReport.GroupStatus> members) {
    long longestUs = members.entrySet().stream().mapToLong(this::getCountedUs).max().orElse(0);
    List<Map<String, Long>> candidates =
        members.entrySet().stream()
            .filter(member -> getCountedUs(member) >= longestUs - INTERVAL_US)
            .map(member -> indexCounts(member.getValue()))
            .sorted(Comparator.comparingLong(RecentMisses::sumCounts))
            .toList();
    return candidates.isEmpty() ? Map.of() : candidates.get(candidates.size() / 2);
  }

  public static long sumCounts(Map<String, Long> countsBySubstation) {
    return countsBySubstation.values().stream().mapToLong(Long::longValue).sum();
  }

  private long getCountedUs(Map.Entry<String, GatewayReport.GroupStatus> member) {
    Counting counting = countingByGateway.get(member.getKey());
    return counting == null
        ? 0
        : Math.min(
            WINDOW_US,
            counting.unixUs
                - counting.startsUs.getOrDefault(member.getValue().groupId(), counting.unixUs));
  }

  private static Map<String, Long> indexCounts(GatewayReport.GroupStatus member) {
    return member.cycles().recent().substations().stream()
        .collect(
            Collectors.toMap(
                GatewayReport.SubstationStatus::name,
                GatewayReport.SubstationStatus::missedCount,
                Long::sum));
  }
}
