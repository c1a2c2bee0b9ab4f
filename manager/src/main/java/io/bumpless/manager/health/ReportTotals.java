package io.bumpless.manager.health;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.protocol.api.ComponentStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a leader accumulates from successive reports. No total falls when a node fails or restarts.
 */
public final class ReportTotals {
  /** A sum of the increments of a counter that restarts from 0. */
  private record Counter(long lastValue, long total) {
    Counter advanceTo(long value) {
      return new Counter(value, total + (value >= lastValue ? value - lastValue : value));
    }
  }

  private record ReplicaTotals(StepStatistics.Sample sample, Counter failed, Counter overruns) {}

  private static final Counter ZERO = new Counter(0, 0);

  private final Map<String, Counter> divergencesByNode = new HashMap<>();
  private final Map<String, Counter> failedStepsByNode = new HashMap<>();
  private final Map<Integer, Map<String, ReplicaTotals>> replicasByStream = new HashMap<>();
  private final Map<Integer, Long> missedByGroup = new HashMap<>();
  private final Map<Integer, Long> attributedMissedByGroup = new HashMap<>();
  private final Map<String, Long> missedByRegion = new HashMap<>();
  private final RecentMisses recentMisses = new RecentMisses();

  public void addReport(String worker, WorkerReport.Status status) {
    advanceCounter(divergencesByNode, worker, status.divergenceCount());
    advanceCounter(failedStepsByNode, worker, status.steps().failedStepCount());
    for (StepStatistics.Sample sample : status.steps().samples()) {
      replicasByStream
          .computeIfAbsent(sample.streamId(), _ -> new TreeMap<>())
          .compute(
              worker,
              (_, previous) ->
                  previous == null
                      ? new ReplicaTotals(
                          sample,
                          new Counter(sample.failedCount(), 0),
                          new Counter(sample.overrunCount(), 0))
                      : new ReplicaTotals(
                          sample,
                          previous.failed().advanceTo(sample.failedCount()),
                          previous.overruns().advanceTo(sample.overrunCount())));
    }
  }

  public void addReport(String gateway, GatewayReport.Status status) {
    advanceCounter(divergencesByNode, gateway, status.divergenceCount());
    recentMisses.addReport(gateway, status);
    for (GatewayReport.GroupStatus group : status.groups()) {
      missedByGroup.merge(
          group.groupId(), group.cycles().lateCount() + group.cycles().failedCount(), Math::max);
    }
  }

  /** Discards the samples of components that have been retired or rolled back. */
  public void retainComponents(Set<Integer> streamIds) {
    replicasByStream.keySet().retainAll(streamIds);
  }

  public long getDivergenceCount(String node) {
    return divergencesByNode.getOrDefault(node, ZERO).total();
  }

  public long getFailedStepCount(String node) {
    return failedStepsByNode.getOrDefault(node, ZERO).total();
  }

  /** Returns the last minute's missed cycles of each substation of {@code group} that has any. */
  public Map<String, Long> countRecentMisses(GroupHealth group, Observation observation) {
    return recentMisses.countMisses(observation.getMembers(group.getGroup()));
  }

  /** Returns the missed cycles of the groups of {@code region}, which every leader counts alike. */
  public long sumMissedCounts(RegionHealth region) {
    return region.groups().stream()
        .mapToLong(group -> missedByGroup.getOrDefault(group.getGroup().groupId(), 0L))
        .sum();
  }

  /**
   * Returns a counter of the missed cycles of {@code region}, or nothing until each of its groups
   * has been reported. A group that joins or leaves the region takes no earlier misses with it.
   */
  public OptionalLong updateMissedCounter(RegionHealth region) {
    List<Integer> groupIds =
        region.groups().stream().map(group -> group.getGroup().groupId()).toList();
    boolean isFirstUpdate = !missedByRegion.containsKey(region.name());
    if (isFirstUpdate && !missedByGroup.keySet().containsAll(groupIds)) {
      return OptionalLong.empty();
    }
    long increment = 0;
    for (int groupId : groupIds) {
      long missedCount = missedByGroup.getOrDefault(groupId, 0L);
      increment +=
          missedCount - (isFirstUpdate ? 0 : attributedMissedByGroup.getOrDefault(groupId, 0L));
      attributedMissedByGroup.put(groupId, missedCount);
    }
    return OptionalLong.of(missedByRegion.merge(region.name(), increment, Long::sum));
  }

  public ComponentStatus.@Nullable Steps findSteps(ComponentHealth health) {
    Map<String, ReplicaTotals> replicas =
        replicasByStream.getOrDefault(health.component().streamId(), Map.of());
    List<StepStatistics.Sample> samples =
        health.component().hosting().hosts().stream()
            .filter(health.observation()::isUp)
            .map(replicas::get)
            .filter(Objects::nonNull)
            .map(ReplicaTotals::sample)
            .toList();
    if (samples.isEmpty()) {
      return null;
    }
    SortedMap<String, Double> metrics = new TreeMap<>();
    samples.getFirst().metrics().forEach(metric -> metrics.put(metric.name(), metric.getValue()));
    return new ComponentStatus.Steps(
        samples.stream().mapToLong(StepStatistics.Sample::meanStepNs).max().orElseThrow(),
        samples.stream().mapToLong(StepStatistics.Sample::maxStepNs).max().orElseThrow(),
        replicas.values().stream().mapToLong(replica -> replica.failed().total()).sum(),
        replicas.values().stream().mapToLong(replica -> replica.overruns().total()).sum(),
        metrics);
  }

  private static void advanceCounter(Map<String, Counter> counters, String node, long value) {
    counters.put(node, counters.getOrDefault(node, ZERO).advanceTo(value));
  }
}
