package io.bumpless.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker reports about the steps of its replicas.
 *
 * @param failedStepCount steps that failed by themselves since the worker started
 * @param problems the replicas that fail or overrun now, in {@link Problem#STREAM_ORDER}. Beyond a
 *     limit, only significant ones are listed
 * @param samples some of the replicas; each gets its turn every few seconds
 * @param endedProblems the first failure and the longest overrun that have ended in each running
 *     revision, up to a limit. No leader may have seen them
 * @param alarms those that replicas have raised lately, in ascending order of their streams, up to
 *     a limit
 */
public record StepStatistics(
    long failedStepCount,
    List<Problem> problems,
    List<Sample> samples,
    List<Problem> endedProblems,
    List<Alarm> alarms) {
  public static final StepStatistics EMPTY = new StepStatistics(0, List.of(), List.of());

  public StepStatistics(long failedStepCount, List<Problem> problems, List<Sample> samples) {
    this(failedStepCount, problems, samples, List.of(), List.of());
  }

  /** Returns true if that component has a current problem or an alarm. */
  public boolean mentions(int streamId) {
    return (!problems.isEmpty() && !findProblems(streamId).isEmpty())
        || (!alarms.isEmpty() && findAlarm(streamId) != null);
  }

  /** Returns the current problems of one component. */
  public List<Problem> findProblems(int streamId) {
    List<Problem> found = new ArrayList<>();
    for (ProblemKind kind : ProblemKind.values()) {
      int index =
          Collections.binarySearch(
              problems, new Problem(streamId, 0, kind, 0, 0, "", 0), Problem.STREAM_ORDER);
      if (index >= 0) {
        found.add(problems.get(index));
      }
    }
    return found;
  }

  /** Returns the alarm of one component, or null. */
  public @Nullable Alarm findAlarm(int streamId) {
    int index =
        Collections.binarySearch(
            alarms, new Alarm(streamId, 0, ""), Comparator.comparingInt(Alarm::streamId));
    return index < 0 ? null : alarms.get(index);
  }

  /** The latest of the alarms that a replica has raised since {@code firstTick}. */
  public record Alarm(int streamId, long firstTick, String description) {}

  /** What is wrong with a replica's steps. */
  public enum ProblemKind {
    /** A recent step threw or exhausted its budget. A failed input does not count. */
    FAILING,
    /** Most recent steps took longer than {@code wcet_us}. */
    OVERRUNNING
  }

  /**
   * A problem of the revision of {@code revisionEpoch}, from {@code firstTick} to {@code lastTick}.
   *
   * @param detail the exception or the step time, for an operator
   * @param stepTimeNs the CPU time of the last step that overran; 0 for a failure
   * @param isTotalFailure true if no step has succeeded for a second
   */
  public record Problem(
      int streamId,
      long revisionEpoch,
      ProblemKind kind,
      long firstTick,
      long lastTick,
      String detail,
      long stepTimeNs,
      boolean isTotalFailure) {
    public Problem(
        int streamId,
        long revisionEpoch,
        ProblemKind kind,
        long firstTick,
        long lastTick,
        String detail,
        long stepTimeNs) {
      this(streamId, revisionEpoch, kind, firstTick, lastTick, detail, stepTimeNs, false);
    }

    public static final Comparator<Problem> STREAM_ORDER =
        Comparator.comparingInt(Problem::streamId).thenComparing(Problem::kind);

    /** Smaller excesses over {@code wcet_us} are within the error of measuring a step. */
    private static final long MIN_OVERRUN_NS = 1_000_000;

    public boolean isSignificant(long wcetNs) {
      return kind == ProblemKind.FAILING || stepTimeNs - wcetNs >= MIN_OVERRUN_NS;
    }

    public Problem withoutDetail() {
      return new Problem(
          streamId,
          revisionEpoch,
          kind,
          firstTick,
          lastTick,
          "no detail",
          stepTimeNs,
          isTotalFailure);
    }
  }

  /**
   * One replica. The counts are totals since the worker created it, and the times cover the steps
   * since its previous sample.
   */
  public record Sample(
      int streamId,
      long failedCount,
      long overrunCount,
      long meanStepNs,
      long maxStepNs,
      List<Metric> metrics) {}

  /** A metric that the component declared. {@code valueBits} is an IEEE 754 double. */
  public record Metric(String name, long valueBits) {
    public double getValue() {
      return Double.longBitsToDouble(valueBits);
    }
  }
}
