package io.bumpless.worker.statistics;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.StepStatistics.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The statistics of all replicas of a worker, and their reports. Confined to the worker's loop. */
public final class WorkerStatistics {
  static final int MAX_PROBLEM_COUNT = 64;
  static final int MAX_SAMPLE_COUNT = 256;
  static final int MAX_ALARM_COUNT = 256;
  static final long SAMPLE_INTERVAL_NS = 5_000_000_000L;

  /** Beyond 1,000 replicas, the interval grows, so that sampling takes a constant share. */
  private static final long SAMPLE_INTERVAL_NS_PER_REPLICA = 5_000_000;

  /** Prefers the newest revisions, which an automatic revert may be watching. */
  private static final Comparator<Problem> PRIORITY =
      Comparator.comparingLong(Problem::revisionEpoch).reversed().thenComparing(Problem::kind);

  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerStatistics.class);
  private static final long LOG_WINDOW_NS = 10_000_000_000L;
  private static final int MAX_LOG_LINES_PER_WINDOW = 16;

  private final LongSupplier monotonicNs;
  private final NavigableMap<Integer, ReplicaStatistics> replicas = new TreeMap<>();

  /** Includes every replica that has a problem or an alarm to report. */
  private final NavigableMap<Integer, ReplicaStatistics> reportingReplicas = new TreeMap<>();

  private long failedStepCount;
  private long nextSampleRoundNs;
  private int lastSampledStreamId = Integer.MAX_VALUE;
  private long logWindowStartNs;
  private int logLineCount;

  public WorkerStatistics(LongSupplier monotonicNs) {
    this.monotonicNs = monotonicNs;
    logWindowStartNs = monotonicNs.getAsLong();
    nextSampleRoundNs = logWindowStartNs + SAMPLE_INTERVAL_NS;
  }

  /** Returns the statistics of a new replica, which are reported until {@link #removeReplica}. */
  public ReplicaStatistics addReplica(int streamId) {
    ReplicaStatistics replica = new ReplicaStatistics(this, streamId);
    replicas.put(streamId, replica);
    return replica;
  }

  public void removeReplica(int streamId) {
    replicas.remove(streamId);
    reportingReplicas.remove(streamId);
  }

  /** Returns the problems, and the samples that are due. */
  public StepStatistics createReport() {
    long nowNs = getMonotonicNs();
    List<Problem> current = new ArrayList<>();
    List<Problem> ended = new ArrayList<>();
    reportingReplicas.values().removeIf(replica -> !replica.hasReport(nowNs));
    reportingReplicas.values().forEach(replica -> replica.collectProblems(nowNs, current, ended));
    return new StepStatistics(
        failedStepCount,
        selectCurrent(current),
        takeSamples(nowNs),
        ended.stream().sorted(PRIORITY).limit(MAX_PROBLEM_COUNT).toList(),
        reportingReplicas.values().stream()
            .flatMap(replica -> replica.findAlarm(nowNs).stream())
            .limit(MAX_ALARM_COUNT)
            .toList());
  }

  /** Beyond the limit, it keeps those that can cause an automatic revert, without their detail. */
  private List<Problem> selectCurrent(List<Problem> problems) {
    List<Problem> selected = new ArrayList<>();
    for (Problem problem : problems.stream().sorted(PRIORITY).toList()) {
      if (selected.size() < MAX_PROBLEM_COUNT) {
        selected.add(problem);
      } else if (problem.isSignificant(
          requireNonNull(replicas.get(problem.streamId())).getWcetNs())) {
        selected.add(problem.withoutDetail());
      }
    }
    selected.sort(Problem.STREAM_ORDER);
    return selected;
  }

  long getMonotonicNs() {
    return monotonicNs.getAsLong();
  }

  /** Must follow each step that starts a problem or raises an alarm. */
  void addReportingReplica(int streamId) {
    ReplicaStatistics replica = replicas.get(streamId);
    if (replica != null) {
      reportingReplicas.put(streamId, replica);
    }
  }

  void countFailedStep() {
    failedStepCount++;
  }

  void logFailure(ComponentDefinition definition, long tick, String trace) {
    if (getMonotonicNs() - logWindowStartNs >= LOG_WINDOW_NS) {
      logWindowStartNs = getMonotonicNs();
      logLineCount = 0;
    }
    if (logLineCount++ < MAX_LOG_LINES_PER_WINDOW) {
      LOGGER.warn(
          "Component {} (version {}) failed at tick {}: {}",
          definition.name(),
          definition.version(),
          tick,
          trace);
    }
  }

  /** A round visits every replica once, over as many reports as it needs. */
  private List<StepStatistics.Sample> takeSamples(long nowNs) {
    if (replicas.higherKey(lastSampledStreamId) == null && nowNs >= nextSampleRoundNs) {
      nextSampleRoundNs =
          nowNs + Math.max(SAMPLE_INTERVAL_NS, SAMPLE_INTERVAL_NS_PER_REPLICA * replicas.size());
      lastSampledStreamId = Integer.MIN_VALUE;
    }
    List<StepStatistics.Sample> samples = new ArrayList<>();
    for (Map.Entry<Integer, ReplicaStatistics> entry :
        replicas.tailMap(lastSampledStreamId, false).entrySet()) {
      if (samples.size() == MAX_SAMPLE_COUNT) {
        break;
      }
      samples.add(entry.getValue().takeSample());
      lastSampledStreamId = entry.getKey();
    }
    return samples;
  }
}
