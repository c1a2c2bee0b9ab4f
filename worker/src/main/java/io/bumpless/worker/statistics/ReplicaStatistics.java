package io.bumpless.worker.statistics;

import static java.util.Objects.requireNonNullElse;

import io.bumpless.engine.Instance;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.StepStatistics;
import io.bumpless.protocol.StepStatistics.Problem;
import io.bumpless.protocol.StepStatistics.ProblemKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The step times, overruns and failures of one replica. Confined to the worker's loop. */
public final class ReplicaStatistics {
  /** A preempted step overruns too, so a problem needs this many more slow steps than fast ones. */
  private static final int MAX_OVERRUN_SCORE = 8;

  /** The steps of a slow component are rare, and timed without their preemptions. */
  private static final int SLOW_OVERRUN_SCORE = MAX_OVERRUN_SCORE / 2;

  private static final long FAILURE_EXPIRY_NS = 3_000_000_000L;
  private static final long MIN_TOTAL_FAILURE_NS = 1_000_000_000;

  private static final int MAX_DETAIL_LENGTH = 300;

  /** Cold caches alone make a step of a few microseconds take several times as long. */
  private static final long OVERRUN_TOLERANCE_NS = 90_000;

  /** The CPU time of a step that was timed only by the wall clock. */
  public static final long NOT_MEASURED = -1;

  private static final long NO_TICK = -1;

  private final WorkerStatistics worker;
  private final int streamId;
  private @Nullable Instance instance;
  private long revisionEpoch;
  private long wcetNs;
  private long longPeriodNs;
  private StepTimes times = new StepTimes(1);
  private int timesSlot;
  private long failedCount;
  private long firstFailedTick = NO_TICK;
  private long lastFailedTick;
  private long lastFailureNs;

  /** The time of the first failure since the last successful step, or {@link Long#MAX_VALUE}. */
  private long totalFailureStartNs = Long.MAX_VALUE;

  private String failureDetail = "";
  private @Nullable Problem firstEndedFailure;
  private long overrunCount;
  private int overrunScore;
  private boolean isOverrunning;
  private long firstOverrunTick;
  private long lastOverrunTick;
  private long lastOverrunDurationNs;
  private long lastOverrunCpuNs;
  private @Nullable Problem longestEndedOverrun;
  private @Nullable RecentAlarm alarm;

  ReplicaStatistics(WorkerStatistics worker, int streamId) {
    this.worker = worker;
    this.streamId = streamId;
  }

  /** Records the step that {@code instance} has just taken, whose output was of {@code kind}. */
  public void recordStep(
      Instance instance,
      long revisionEpoch,
      long tick,
      long durationNs,
      long cpuNs,
      ValueKind kind) {
    if (instance != this.instance) {
      switchInstance(instance, revisionEpoch);
    }
    times.addStep(timesSlot, durationNs);
    if (durationNs > getMaxDurationNs()) {
      recordOverrun(tick, durationNs, cpuNs);
    } else if (overrunScore > 0 && --overrunScore == 0 && isOverrunning) {
      endOverrun();
    }
    if (kind == ValueKind.FAILED && !instance.hasFailedInput()) {
      recordFailure(instance, tick);
    } else if (kind == ValueKind.PRESENT) {
      totalFailureStartNs = Long.MAX_VALUE;
      recordAlarm(instance.getAlarm(), tick);
    }
  }

  /** CPU time tells a slow version from a busy machine, but takes system calls to measure. */
  public boolean needsCpuTime() {
    return overrunScore > 0;
  }

  /**
   * Returns the duration up to which {@link #recordStep} would only add the time of a step of
   * {@code next} that succeeds and raises no alarm, or -1 if there is none.
   */
  long getMaxRoutineDurationNs(Instance next) {
    return next != instance || overrunScore > 0 || totalFailureStartNs != Long.MAX_VALUE
        ? -1
        : getMaxDurationNs();
  }

  /** Keeps the step times in {@code slot} of {@code target} from now on. */
  void moveTimes(StepTimes target, int slot) {
    times.copySlot(timesSlot, target, slot);
    times = target;
    timesSlot = slot;
  }

  long getWcetNs() {
    return wcetNs;
  }

  /** Returns false if there is no problem and no alarm, until {@link #recordStep} finds one. */
  boolean hasReport(long nowNs) {
    return firstFailedTick != NO_TICK
        || isOverrunning
        || longestEndedOverrun != null
        || findAlarm(nowNs).isPresent();
  }

  void collectProblems(long nowNs, List<Problem> current, List<Problem> ended) {
    if (isFailing(nowNs)) {
      current.add(describeFailure());
    } else {
      endFailure();
    }
    if (isOverrunning) {
      current.add(describeOverrun());
    }
    if (firstEndedFailure != null) {
      ended.add(firstEndedFailure);
    }
    if (longestEndedOverrun != null) {
      ended.add(longestEndedOverrun);
    }
  }

  Optional<StepStatistics.Alarm> findAlarm(long nowNs) {
    return alarm == null ? Optional.empty() : alarm.createReport(streamId, nowNs);
  }

  /** Returns the sample of the interval that ends now. */
  StepStatistics.Sample takeSample() {
    List<StepStatistics.Metric> metrics = new ArrayList<>();
    if (instance != null) {
      instance
          .getMetrics()
          .forEach(
              (name, value) ->
                  metrics.add(new StepStatistics.Metric(name, Double.doubleToLongBits(value))));
    }
    StepStatistics.Sample sample =
        new StepStatistics.Sample(
            streamId,
            failedCount,
            overrunCount,
            times.getMeanNs(timesSlot),
            times.getMaxNs(timesSlot),
            metrics);
    times.clearSlot(timesSlot);
    return sample;
  }

  /** Each preemption leaves a slow step with cold caches. */
  private long getMaxDurationNs() {
    return wcetNs + OVERRUN_TOLERANCE_NS + (longPeriodNs == 0 ? 0 : wcetNs / 10);
  }

  /** A new revision does not inherit the problems of the one that it replaces. */
  private void switchInstance(Instance successor, long successorEpoch) {
    instance = successor;
    wcetNs = 1000 * successor.getDefinition().wcetUs();
    longPeriodNs = successor.getLongPeriodNs();
    if (successorEpoch != revisionEpoch) {
      revisionEpoch = successorEpoch;
      firstFailedTick = NO_TICK;
      overrunScore = 0;
      firstEndedFailure = null;
      longestEndedOverrun = null;
      isOverrunning = false;
    }
  }

  private void recordAlarm(@Nullable String description, long tick) {
    if (description != null) {
      long nowNs = worker.getMonotonicNs();
      alarm =
          alarm == null
              ? new RecentAlarm(description, tick, nowNs, longPeriodNs)
              : alarm.raiseAgain(description, tick, nowNs, longPeriodNs);
      worker.addReportingReplica(streamId);
    }
  }

  private void recordOverrun(long tick, long durationNs, long cpuNs) {
    overrunCount++;
    if (overrunScore == 0) {
      firstOverrunTick = tick;
      lastOverrunCpuNs = 0;
    }
    if (cpuNs != NOT_MEASURED) {
      lastOverrunCpuNs = cpuNs;
    }
    lastOverrunTick = tick;
    lastOverrunDurationNs = durationNs;
    overrunScore =
        Math.min(MAX_OVERRUN_SCORE, overrunScore + (longPeriodNs == 0 ? 1 : SLOW_OVERRUN_SCORE));
    if (!isOverrunning && overrunScore == MAX_OVERRUN_SCORE) {
      isOverrunning = true;
      worker.addReportingReplica(streamId);
    }
  }

  /** Only the first failure of a series is formatted and logged. */
  private void recordFailure(Instance failed, long tick) {
    long nowNs = worker.getMonotonicNs();
    if (!isFailing(nowNs)) {
      endFailure();
      String trace =
          requireNonNullElse(
              failed.getLastFailure(), "an earlier step exhausted its execution budget");
      firstFailedTick = tick;
      totalFailureStartNs = nowNs;
      failureDetail = trace.substring(0, Math.min(trace.length(), MAX_DETAIL_LENGTH));
      worker.logFailure(failed.getDefinition(), tick, trace);
      worker.addReportingReplica(streamId);
    }
    failedCount++;
    lastFailedTick = tick;
    lastFailureNs = nowNs;
    totalFailureStartNs = Math.min(totalFailureStartNs, nowNs);
    worker.countFailedStep();
  }

  private boolean isFailing(long nowNs) {
    return firstFailedTick != NO_TICK && nowNs - lastFailureNs < FAILURE_EXPIRY_NS + longPeriodNs;
  }

  private void endFailure() {
    if (firstEndedFailure == null && firstFailedTick != NO_TICK) {
      firstEndedFailure = describeFailure();
    }
  }

  private void endOverrun() {
    isOverrunning = false;
    if (longestEndedOverrun == null
        || lastOverrunTick - firstOverrunTick
            > longestEndedOverrun.lastTick() - longestEndedOverrun.firstTick()) {
      longestEndedOverrun = describeOverrun();
    }
  }

  private Problem describeFailure() {
    return new Problem(
        streamId,
        revisionEpoch,
        ProblemKind.FAILING,
        firstFailedTick,
        lastFailedTick,
        failureDetail,
        0,
        totalFailureStartNs <= lastFailureNs - MIN_TOTAL_FAILURE_NS);
  }

  private Problem describeOverrun() {
    String detail =
        "a step took " + lastOverrunDurationNs / 1000 + " us, but wcet_us is " + wcetNs / 1000;
    return new Problem(
        streamId,
        revisionEpoch,
        ProblemKind.OVERRUNNING,
        firstOverrunTick,
        lastOverrunTick,
        detail,
        lastOverrunCpuNs);
  }
}
