package io.bumpless.manager.tracing;

import io.bumpless.protocol.api.CyclePath;
import io.bumpless.protocol.api.LatencyStatus.LateCause;
import io.bumpless.protocol.trace.TraceSummary.LateTick;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Finds what the last minute's late cycles waited for. It follows the critical paths of a sample of
 * bounded size, so that many late cycles cost no more than a few.
 */
final class LateCycles {
  private static final int MAX_PATHS_PER_SECOND = 8;
  private static final int MAX_PENDING_PATHS = 4 * MAX_PATHS_PER_SECOND;
  private static final int MAX_LISTED_CAUSES = 20;
  private static final long WINDOW_NS = 60_000_000_000L;

  /** How long the first report of a late tick waits for those of the group's other members. */
  private static final long REPORT_TIMEOUT_NS = 5_000_000_000L;

  private record GroupTick(int groupId, long tick) {}

  /**
   * {@code fewest} is the report with the fewest late commands, because any member's copy counts.
   */
  private record Reports(long firstNs, int count, LateTick fewest) {}

  private record Finding(long foundNs, LateCause cause) {}

  private final RandomGenerator random;
  private final IntUnaryOperator majorityCounts;
  private final Function<LateTick, CompletableFuture<Optional<CyclePath>>> pathSource;
  private final Map<GroupTick, Reports> reportsByTick = new LinkedHashMap<>();
  private final List<GroupTick> confirmedTicks = new ArrayList<>();
  private final Deque<Finding> findings = new ArrayDeque<>();
  private int pendingPathCount;

  /** {@code majorityCounts} gives the size of the majority of a group's members. */
  LateCycles(
      RandomGenerator random,
      IntUnaryOperator majorityCounts,
      Function<LateTick, CompletableFuture<Optional<CyclePath>>> pathSource) {
    this.random = random;
    this.majorityCounts = majorityCounts;
    this.pathSource = pathSource;
  }

  /** One slow gateway makes no cycle late, so a tick counts once a majority has reported it. */
  void addReport(LateTick late, long nowNs) {
    GroupTick key = new GroupTick(late.groupId(), late.tick());
    Reports known = reportsByTick.getOrDefault(key, new Reports(nowNs, 0, late));
    LateTick fewest = late.commandCount() < known.fewest.commandCount() ? late : known.fewest;
    reportsByTick.put(key, new Reports(known.firstNs, known.count + 1, fewest));
    if (known.count + 1 == majorityCounts.applyAsInt(late.groupId())) {
      confirmedTicks.add(key);
    }
  }

  /** Call it once a second. */
  void examineTicks(long nowNs) {
    List<LateTick> lateTicks =
        confirmedTicks.stream()
            .flatMap(key -> Optional.ofNullable(reportsByTick.get(key)).stream())
            .map(Reports::fewest)
            .toList();
    confirmedTicks.clear();
    reportsByTick.values().removeIf(reports -> nowNs - reports.firstNs > REPORT_TIMEOUT_NS);
    findings.removeIf(finding -> nowNs - finding.foundNs > WINDOW_NS);
    sampleTicks(lateTicks).forEach((late, cycleCount) -> examineTick(late, cycleCount, nowNs));
  }

  /** Returns the most frequent cause first. */
  List<LateCause> listCauses() {
    Map<String, LateCause> causesByName = new TreeMap<>();
    for (Finding finding : findings) {
      causesByName.merge(
          finding.cause.name(),
          finding.cause,
          (older, newer) ->
              new LateCause(
                  newer.name(),
                  older.cycleCount() + newer.cycleCount(),
                  newer.substation(),
                  newer.tick()));
    }
    return causesByName.values().stream()
        .sorted(Comparator.comparingLong(LateCause::cycleCount).reversed())
        .limit(MAX_LISTED_CAUSES)
        .toList();
  }

  /** Returns the cycles that each selected tick stands for. It samples systematically, by cycle. */
  private Map<LateTick, Long> sampleTicks(List<LateTick> lateTicks) {
    Map<LateTick, Long> cycleCounts = new LinkedHashMap<>();
    if (lateTicks.size() <= MAX_PATHS_PER_SECOND) {
      lateTicks.forEach(late -> cycleCounts.put(late, (long) late.commandCount()));
      return cycleCounts;
    }
    long totalCount = lateTicks.stream().mapToLong(LateTick::commandCount).sum();
    long stride = Math.max(1, Math.ceilDiv(totalCount, MAX_PATHS_PER_SECOND));
    long remainingCount = random.nextLong(stride);
    for (LateTick late : lateTicks) {
      for (remainingCount -= late.commandCount(); remainingCount < 0; remainingCount += stride) {
        cycleCounts.merge(late, stride, Long::sum);
      }
    }
    return cycleCounts;
  }

  private void examineTick(LateTick late, long cycleCount, long nowNs) {
    boolean isFetched = pendingPathCount < MAX_PENDING_PATHS;
    pendingPathCount++;
    var _ =
        (isFetched
                ? pathSource.apply(late)
                : CompletableFuture.completedFuture(Optional.<CyclePath>empty()))
            .thenAccept(
                path -> {
                  pendingPathCount--;
                  if (path.map(CyclePath::isLate).orElse(true)) {
                    String name = path.map(CyclePath::waitedFor).orElse("");
                    findings.addLast(
                        new Finding(
                            nowNs,
                            new LateCause(name, cycleCount, late.substation(), late.tick())));
                  }
                });
  }
}
