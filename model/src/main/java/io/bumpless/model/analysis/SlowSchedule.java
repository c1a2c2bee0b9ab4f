package io.bumpless.model.analysis;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.StepRate;
import io.bumpless.model.Timing;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the steps of the slow components of one worker, on one core. The event loop preempts them
 * all, and among them the shortest latency runs first.
 *
 * <p>Two counts of the interfering jobs are sound, and the lesser bound holds. One assumes the
 * worst release times. The other uses the phases, and assumes that every job ends by its due tick,
 * so that none can be the first to miss it.
 */
final class SlowSchedule {
  /** The iteration gives up once a bound exceeds this many latencies. */
  private static final int MAX_LATENCY_MULTIPLE = 4;

  /** Each pass shortens the time for which earlier jobs can still run. */
  private static final int PASS_COUNT = 3;

  /** The jobs with one rate, which are released together and share a bound. */
  private static final class RateGroup {
    final StepRate rate;
    final List<Job> jobs = new ArrayList<>();
    long costUs;
    long longestStepUs;

    /** From the start of a release tick until all jobs have their inputs. */
    long releaseUs;

    /** From the start of a release tick until all jobs have ended, as the other groups assume. */
    long endUs;

    RateGroup(StepRate rate, Timing timing) {
      this.rate = rate;
      endUs = timing.getStartUs(rate.latencyTicks()) + timing.inputWaitUs();
    }
  }

  /** Counts the jobs of {@code other} that can run in {@code windowUs} after a release. */
  private interface JobCounter {
    long countJobs(RateGroup group, RateGroup other, long windowUs);
  }

  private final WorkerSchedule worker;
  private final Timing timing;
  private final long tickUs;
  private final Map<StepRate, RateGroup> groupsByRate = new LinkedHashMap<>();

  private SlowSchedule(WorkerSchedule worker, Timing timing) {
    this.worker = worker;
    this.timing = timing;
    tickUs = CostModel.getPeriodUs(timing);
  }

  /** Sets {@link Job#slowResponseUs} in {@code fragments}, whose other bounds must be final. */
  static void computeBounds(List<ReplicatedFragment> fragments, Timing timing) {
    Map<WorkerSchedule, SlowSchedule> schedules = new LinkedHashMap<>();
    for (ReplicatedFragment fragment : fragments) {
      for (Job job : fragment.jobs) {
        schedules
            .computeIfAbsent(job.worker, worker -> new SlowSchedule(worker, timing))
            .addJob(job);
      }
    }
    schedules.values().forEach(SlowSchedule::boundGroups);
  }

  private void addJob(Job job) {
    ComponentDefinition definition = job.fragment.steps.getFirst().spec().definition();
    long stepUs = worker.getDurationUs(definition.wcetUs() + CostModel.THREAD_HANDOFF_US);
    RateGroup group =
        groupsByRate.computeIfAbsent(definition.rate(), rate -> new RateGroup(rate, timing));
    group.jobs.add(job);
    group.costUs += stepUs;
    group.longestStepUs = Math.max(group.longestStepUs, stepUs);
    group.releaseUs = Math.max(group.releaseUs, job.finishUs);
  }

  private void boundGroups() {
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      groupsByRate.values().forEach(this::boundGroup);
    }
  }

  private void boundGroup(RateGroup group) {
    long endUs =
        group.releaseUs
            + Math.min(
                boundResponse(group, this::countAtWorstPhase),
                boundResponse(group, this::countAtActualPhases));
    group.jobs.forEach(job -> job.slowResponseUs = endUs - job.finishUs);
    group.endUs = Math.min(group.endUs, endUs);
  }

  private long boundResponse(RateGroup group, JobCounter counter) {
    long maxUs = tickUs * MAX_LATENCY_MULTIPLE * group.rate.latencyTicks();
    long windowUs = group.costUs;
    long previousUs;
    do {
      previousUs = windowUs;
      long urgentUs = sumUrgentWork(group, counter, windowUs);
      long loopUs = Math.ceilDiv(windowUs + worker.getLastFinishUs(), tickUs) * worker.getLoadUs();
      windowUs = urgentUs + sumPreemptedWork(group, windowUs, urgentUs) + loopUs;
    } while (windowUs > previousUs && windowUs <= maxUs);
    return windowUs;
  }

  /** Returns the work of {@code group}, and of the jobs that can run before it. */
  private long sumUrgentWork(RateGroup group, JobCounter counter, long windowUs) {
    long workUs = group.costUs;
    for (RateGroup other : groupsByRate.values()) {
      if (!other.equals(group) && other.rate.latencyTicks() <= group.rate.latencyTicks()) {
        workUs += counter.countJobs(group, other, windowUs) * other.costUs;
      }
    }
    return workUs;
  }

  /**
   * One job of each longer latency may have started. Preemption only lowers the priority of its
   * thread, so it can still get as much time as the {@code urgentUs} of the others.
   */
  private long sumPreemptedWork(RateGroup group, long windowUs, long urgentUs) {
    Map<Integer, Long> stepsUsByLatency = new HashMap<>();
    for (RateGroup other : groupsByRate.values()) {
      if (other.rate.latencyTicks() > group.rate.latencyTicks()
          && countAtActualPhases(group, other, windowUs) > 0) {
        stepsUsByLatency.merge(other.rate.latencyTicks(), other.longestStepUs, Math::max);
      }
    }
    return stepsUsByLatency.values().stream().mapToLong(stepUs -> Math.min(stepUs, urgentUs)).sum();
  }

  private long countAtWorstPhase(RateGroup group, RateGroup other, long windowUs) {
    return Math.ceilDiv(windowUs + other.releaseUs, other.rate.periodTicks() * tickUs);
  }

  /**
   * The release ticks of two rates differ by the difference of their phases, plus any multiple of
   * the greatest common divisor of their periods.
   */
  private long countAtActualPhases(RateGroup group, RateGroup other, long windowUs) {
    int strideTicks =
        BigInteger.valueOf(group.rate.periodTicks())
            .gcd(BigInteger.valueOf(other.rate.periodTicks()))
            .intValue();
    long minOffsetTicks = Math.floorDiv(group.releaseUs - other.endUs, tickUs) + 1;
    long firstOffsetTicks =
        minOffsetTicks
            + Math.floorMod(
                other.rate.phaseTicks() - group.rate.phaseTicks() - minOffsetTicks, strideTicks);
    // Jobs of one latency run in the order of their arrival.
    boolean canOvertake = other.rate.latencyTicks() != group.rate.latencyTicks();
    long spanUs = group.releaseUs + (canOvertake ? windowUs : 0) - firstOffsetTicks * tickUs;
    return Math.max(0, Math.ceilDiv(spanUs, other.rate.periodTicks() * tickUs));
  }
}
