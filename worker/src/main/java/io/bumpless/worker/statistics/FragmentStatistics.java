package io.bumpless.worker.statistics;

import io.bumpless.engine.Instance;
import io.bumpless.model.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures the steps of one fragment, by slot. A step that succeeds in time only adds to the {@link
 * StepTimes}; its {@link ReplicaStatistics} see the others.
 */
public final class FragmentStatistics {
  private record Member(ReplicaStatistics statistics, Instance instance, long revisionEpoch) {}

  private record Measurement(int slot, ValueKind kind, long durationNs, long cpuNs) {}

  private static final long NO_ROUTINE_STEP = -1;

  private final @Nullable Member[] members;
  private final StepTimes times;

  /** Up to this duration, a successful step without an alarm only adds to {@link #times}. */
  private final long[] maxRoutineDurationsNs;

  private final boolean[] needsCpuTime;

  // Of the running tick. Its thread writes them, which need not be the worker's loop.
  private final long[] routineDurationsNs;
  private final List<Measurement> otherSteps = new ArrayList<>();

  public FragmentStatistics(int slotCount) {
    members = new Member[slotCount];
    times = new StepTimes(slotCount);
    maxRoutineDurationsNs = new long[slotCount];
    Arrays.fill(maxRoutineDurationsNs, Long.MAX_VALUE);
    needsCpuTime = new boolean[slotCount];
    routineDurationsNs = new long[slotCount];
  }

  /** Takes over the step times of a replica. A temporary one has no {@code statistics}. */
  public void addReplica(
      int slot, @Nullable ReplicaStatistics statistics, Instance instance, long revisionEpoch) {
    if (statistics != null) {
      members[slot] = new Member(statistics, instance, revisionEpoch);
      statistics.moveTimes(times, slot);
      maxRoutineDurationsNs[slot] = statistics.getMaxRoutineDurationNs(instance);
    }
  }

  /** See {@link ReplicaStatistics#needsCpuTime}. */
  public boolean needsCpuTime(int slot) {
    return needsCpuTime[slot];
  }

  /**
   * Adds the step of the running tick, whose output was of {@code kind}. Call it for every slot, on
   * the thread that steps.
   */
  public void addStep(int slot, ValueKind kind, long durationNs, long cpuNs, boolean hasAlarm) {
    boolean isRoutine =
        kind == ValueKind.PRESENT && !hasAlarm && durationNs <= maxRoutineDurationsNs[slot];
    routineDurationsNs[slot] = isRoutine ? durationNs : NO_ROUTINE_STEP;
    if (!isRoutine && kind != ValueKind.ABSENT) {
      otherSteps.add(new Measurement(slot, kind, durationNs, cpuNs));
    }
  }

  /** Records the steps that were added for {@code tick}. Call it on the worker's loop. */
  public void recordTick(long tick) {
    for (int slot = 0; slot < routineDurationsNs.length; slot++) {
      if (routineDurationsNs[slot] != NO_ROUTINE_STEP) {
        times.addStep(slot, routineDurationsNs[slot]);
      }
    }
    for (int index = 0; index < otherSteps.size(); index++) {
      recordOtherStep(otherSteps.get(index), tick);
    }
    otherSteps.clear();
  }

  private void recordOtherStep(Measurement step, long tick) {
    Member member = members[step.slot()];
    if (member != null) {
      ReplicaStatistics replica = member.statistics();
      replica.recordStep(
          member.instance(),
          member.revisionEpoch(),
          tick,
          step.durationNs(),
          step.cpuNs(),
          step.kind());
      maxRoutineDurationsNs[step.slot()] = replica.getMaxRoutineDurationNs(member.instance());
      needsCpuTime[step.slot()] = replica.needsCpuTime();
    }
  }
}
