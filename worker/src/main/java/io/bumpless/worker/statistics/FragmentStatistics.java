package io.bumpless.worker.statistics;

import io.bumpless.engine.Instance;
import io.bumpless.model.ValueKind;
import org.jspecify.annotations.Nullable;

/**
 * Measures the steps of one fragment, by slot. A step that succeeds in time only adds to the {@link
 * StepTimes}; its {@link ReplicaStatistics} see the others.
 */
public final class FragmentStatistics {
  private record Member(ReplicaStatistics statistics, Instance instance, long revisionEpoch) {}

  private final @Nullable Member[] members;
  private final StepTimes times;

  /** Whether the replica must see its next step, whatever the outcome. */
  private final boolean[] needsStep;

  private final boolean[] needsCpuTime;

  // Of the running tick. Its thread writes them, which need not be the worker's loop.
  private final long[] durationsNs;
  private final long[] cpuTimesNs;
  private final boolean[] hasAlarm;

  public FragmentStatistics(int slotCount) {
    members = new Member[slotCount];
    times = new StepTimes(slotCount);
    needsStep = new boolean[slotCount];
    needsCpuTime = new boolean[slotCount];
    durationsNs = new long[slotCount];
    cpuTimesNs = new long[slotCount];
    hasAlarm = new boolean[slotCount];
  }

  /** Takes over the step times of a replica. A temporary one has no {@code statistics}. */
  public void addReplica(
      int slot, @Nullable ReplicaStatistics statistics, Instance instance, long revisionEpoch) {
    if (statistics != null) {
      members[slot] = new Member(statistics, instance, revisionEpoch);
      statistics.moveTimes(times, slot);
      needsStep[slot] = statistics.needsStep(instance);
    }
  }

  /** See {@link ReplicaStatistics#needsCpuTime}. */
  public boolean needsCpuTime(int slot) {
    return needsCpuTime[slot];
  }

  public void setMeasurement(int slot, long durationNs, long cpuNs, boolean isAlarmRaised) {
    durationsNs[slot] = durationNs;
    cpuTimesNs[slot] = cpuNs;
    hasAlarm[slot] = isAlarmRaised;
  }

  /** Records the measured step, whose output was of {@code kind}. Call it on the worker's loop. */
  public void recordStep(int slot, long tick, ValueKind kind, long wcetNs) {
    if (kind == ValueKind.PRESENT
        && !needsStep[slot]
        && !hasAlarm[slot]
        && !ReplicaStatistics.isOverrun(durationsNs[slot], wcetNs)) {
      times.addStep(slot, durationsNs[slot]);
    } else if (members[slot] instanceof Member(var statistics, var instance, long revisionEpoch)) {
      statistics.recordStep(
          instance, revisionEpoch, tick, durationsNs[slot], cpuTimesNs[slot], kind);
      needsStep[slot] = statistics.needsStep(instance);
      needsCpuTime[slot] = statistics.needsCpuTime();
    }
  }
}
