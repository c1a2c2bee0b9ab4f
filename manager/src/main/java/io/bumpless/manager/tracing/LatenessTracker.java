package io.bumpless.manager.tracing;

import io.bumpless.protocol.api.LatencyStatus.NodeLateness;
import io.bumpless.protocol.trace.TraceSummary;
import io.bumpless.protocol.trace.TraceSummary.Total;
import io.bumpless.runtime.trace.TopologyIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the delays that each node adds by itself with those of its peers. */
final class LatenessTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(LatenessTracker.class);
  private static final long WINDOW_NS = 10_000_000_000L;

  /** A node is slow once its lateness has been over this fraction of the deadline for a while. */
  private static final int SLOW_DEADLINE_DIVISOR = 64;

  /** It stops being slow once its lateness has been under half of that. */
  private static final int RECOVERED_DEADLINE_DIVISOR = 128;

  private static final int EVALUATIONS_UNTIL_SLOW = 3;
  private static final int EVALUATIONS_UNTIL_RECOVERED = 10;

  /**
   * The mean wait of an event that arrives in steal time. A real-time thread on a contended machine
   * still wakes up early, so the probe alone shows a third of what its messages wait.
   */
  private static final long STOLEN_WAKEUP_US = 6_000;

  /** Fewer summaries give no useful standard error. */
  private static final int MIN_SUMMARY_COUNT = 5;

  private record Sample(long receivedNs, long oneWayUs, List<TraceSummary> summaries) {}

  /** One node's means over the window. {@code workUs} is the time of its tasks in one tick. */
  record Means(
      String node,
      long wakeupUs,
      List<Long> secondWakeupsUs,
      long linkUs,
      long workUs,
      Map<Integer, Total> tasks) {}

  private static final class History {
    final Deque<Sample> samples = new ArrayDeque<>();
    boolean isSlow;

    /** Consecutive evaluations that contradict {@link #isSlow}. */
    int contraryCount;
  }

  private final TopologyIndex topologyIndex;
  private final String leader;

  private final Map<String, History> historiesByNode = new LinkedHashMap<>();
  private List<NodeLateness> latenesses = List.of();
  private Map<String, NodeDelay> delays = Map.of();
  private volatile Set<String> slowNodes = Set.of();

  LatenessTracker(TopologyIndex topologyIndex, String leader) {
    this.topologyIndex = topologyIndex;
    this.leader = leader;
  }

  void addReport(String node, long nowNs, long oneWayUs, List<TraceSummary> summaries) {
    historiesByNode
        .computeIfAbsent(node, _ -> new History())
        .samples
        .addLast(new Sample(nowNs, oneWayUs, summaries));
  }

  /** Returns the result of the last evaluation, the latest node first. */
  List<NodeLateness> getLatenesses() {
    return latenesses;
  }

  Map<String, NodeDelay> getDelays() {
    return delays;
  }

  Set<String> getSlowNodes() {
    return slowNodes;
  }

  /** Call it once a second. */
  void evaluateNodes(long nowNs, long deadlineUs) {
    historiesByNode
        .values()
        .forEach(
            history -> history.samples.removeIf(sample -> nowNs - sample.receivedNs > WINDOW_NS));
    historiesByNode.values().removeIf(history -> history.samples.isEmpty());
    List<Means> allMeans = new ArrayList<>();
    historiesByNode.forEach((node, history) -> allMeans.add(computeMeans(node, history)));
    Baseline baseline = new Baseline(allMeans, topologyIndex);
    List<NodeLateness> evaluated = new ArrayList<>();
    Map<String, NodeDelay> newDelays = new HashMap<>();
    for (Means means : allMeans) {
      long wakeupUs = baseline.computeWakeupExcessUs(means);
      long taskUs = baseline.computeTaskExcessUs(means);
      long linkUs = baseline.computeLinkExcessUs(means);
      boolean isSlow = updateState(means.node, wakeupUs + taskUs + linkUs, deadlineUs);
      evaluated.add(new NodeLateness(means.node, wakeupUs, taskUs, linkUs, isSlow));
      if (means.secondWakeupsUs.size() >= MIN_SUMMARY_COUNT) {
        newDelays.put(
            means.node,
            new NodeDelay(
                means.wakeupUs + linkUs,
                computeStandardErrorUs(means.secondWakeupsUs),
                taskUs,
                means.workUs));
      }
    }
    delays = Map.copyOf(newDelays);
    evaluated.sort(
        Comparator.comparingLong(NodeLateness::sumLatenessUs)
            .reversed()
            .thenComparing(NodeLateness::name));
    latenesses = List.copyOf(evaluated);
    slowNodes =
        evaluated.stream()
            .filter(NodeLateness::isSlow)
            .map(NodeLateness::name)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** The shortest round trip has no stall in it, so it shows the link alone. */
  private Means computeMeans(String node, History history) {
    List<Long> secondWakeupsUs = new ArrayList<>();
    Total work = Total.ZERO;
    long oneWayUs = Long.MAX_VALUE;
    Map<Integer, Total> tasks = new HashMap<>();
    for (Sample sample : history.samples) {
      oneWayUs = Math.min(oneWayUs, sample.oneWayUs);
      for (TraceSummary summary : sample.summaries) {
        secondWakeupsUs.add(
            Math.max(
                summary.wakeupDelay().getMeanUs(),
                summary.stealPermille() * STOLEN_WAKEUP_US / 1000));
        // A worker runs its fragments one after another, and a gateway syncs its votes together.
        Total taskMeans = summary.taskMeans();
        work =
            work.add(
                new Total(
                    topologyIndex.isGateway(node) ? taskMeans.getMeanUs() : taskMeans.sumUs(), 1));
        summary.tasks().forEach(task -> tasks.merge(task.id(), task.duration(), Total::add));
      }
    }
    return new Means(
        node,
        Math.round(computeMean(secondWakeupsUs)),
        secondWakeupsUs,
        Math.max(0, oneWayUs - topologyIndex.getDelayUs(leader, node)),
        work.getMeanUs(),
        tasks);
  }

  private static double computeMean(List<Long> values) {
    return values.stream().mapToLong(Long::longValue).average().orElse(0);
  }

  private static long computeStandardErrorUs(List<Long> samplesUs) {
    double meanUs = computeMean(samplesUs);
    double sumOfSquares =
        samplesUs.stream().mapToDouble(sampleUs -> Math.pow(sampleUs - meanUs, 2)).sum();
    return Math.round(Math.sqrt(sumOfSquares / (samplesUs.size() - 1) / samplesUs.size()));
  }

  private boolean updateState(String node, long latenessUs, long deadlineUs) {
    History history = historiesByNode.computeIfAbsent(node, _ -> new History());
    boolean isContrary =
        history.isSlow
            ? latenessUs <= deadlineUs / RECOVERED_DEADLINE_DIVISOR
            : latenessUs > deadlineUs / SLOW_DEADLINE_DIVISOR;
    history.contraryCount = isContrary ? history.contraryCount + 1 : 0;
    if (history.contraryCount
        == (history.isSlow ? EVALUATIONS_UNTIL_RECOVERED : EVALUATIONS_UNTIL_SLOW)) {
      history.isSlow = !history.isSlow;
      LOGGER.info(
          "{} is {}: lateness_us={}", node, history.isSlow ? "slow" : "no longer slow", latenessUs);
      history.contraryCount = 0;
    }
    return history.isSlow;
  }
}
