package io.bumpless.runtime.trace;

import io.bumpless.model.Timing;
import io.bumpless.protocol.api.PhaseLatency;
import io.bumpless.protocol.api.PhaseLatency.Phase;
import io.bumpless.protocol.trace.TraceSummary;
import io.bumpless.protocol.trace.TraceSummary.LateTick;
import io.bumpless.protocol.trace.TraceSummary.Total;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Reduces a node's events to durations. It allocates only for late commands. One thread uses it.
 */
final class TraceSummarizer implements EventVisitor {
  /** An older tick is being replayed, and says nothing about the latency of cycles. */
  private static final long MAX_AGE_US = 10_000_000;

  /** Limits a sample in the means that compare nodes, so that one long stall does not dominate. */
  private static final long MAX_WAKEUP_SAMPLE_US = 20_000;

  private static final int MAX_LATE_TICKS = 1024;
  private static final int MAX_REPORTED_TASKS = 16;

  /** Replicas that sample the tasks with the lowest hashes mostly report the same ones. */
  private static final Comparator<TraceSummary.Task> SAMPLING_ORDER =
      Comparator.comparingInt(task -> Hashing.hash(task.id()));

  private static final long[] BOUNDS_US =
      PhaseLatency.BOUNDS_US.stream().mapToLong(Long::longValue).toArray();

  /** A fragment or group. Its phases start at two kinds of events, of a few ticks at a time. */
  private static final class Task {
    private static final int OPEN_TICK_COUNT = 8;

    /** For each open tick: its number, and the times of its first and second event, or 0. */
    private final long[] slots = new long[3 * OPEN_TICK_COUNT];

    final int id;
    long sumUs;
    long count;
    boolean isActive;

    Task(int id) {
      this.id = id;
    }

    long getStartUs(long tick, int eventIndex) {
      int offset = 3 * ((int) tick & (OPEN_TICK_COUNT - 1));
      return slots[offset] == tick ? slots[offset + 1 + eventIndex] : 0;
    }

    void setStartUs(long tick, int eventIndex, long unixUs) {
      int offset = 3 * ((int) tick & (OPEN_TICK_COUNT - 1));
      if (slots[offset] != tick) {
        slots[offset] = tick;
        slots[offset + 2 - eventIndex] = 0;
      }
      slots[offset + 1 + eventIndex] = unixUs;
    }
  }

  private record GroupTick(int groupId, long tick) {}

  private final String node;
  private final long[][] counts = new long[Phase.values().length][BOUNDS_US.length + 1];
  private final long[] sumsUs = new long[Phase.values().length];
  private final Int2ObjectHashMap<Task> tasksById = new Int2ObjectHashMap<>();
  private final Map<GroupTick, LateTick> lateTicks = new LinkedHashMap<>();
  private Task lastTask = new Task(0);
  private long wakeupSumUs;
  private long wakeupCount;
  private Timing timing = Timing.NONE;
  private long lastTick;
  private long lastTickStartUs;

  TraceSummarizer(String node) {
    this.node = node;
  }

  void setTiming(Timing newTiming) {
    timing = newTiming;
    lastTickStartUs = timing.getStartUs(lastTick);
  }

  /** Returns the summary of the events since the previous call. */
  TraceSummary takeSummary(int stealPermille) {
    List<TraceSummary.Task> tasks = new ArrayList<>();
    long meanSumUs = 0;
    for (Iterator<Task> iterator = tasksById.values().iterator(); iterator.hasNext(); ) {
      Task task = iterator.next();
      if (task.count > 0) {
        tasks.add(new TraceSummary.Task(task.id, new Total(task.sumUs, task.count)));
        meanSumUs += task.sumUs / task.count;
      } else if (!task.isActive) {
        iterator.remove();
      }
      task.sumUs = 0;
      task.count = 0;
      task.isActive = false;
    }
    tasks.sort(SAMPLING_ORDER);
    var summary =
        new TraceSummary(
            takePhases(),
            new Total(wakeupSumUs, wakeupCount),
            stealPermille,
            List.copyOf(tasks.subList(0, Math.min(tasks.size(), MAX_REPORTED_TASKS))),
            new Total(meanSumUs, tasks.size()),
            List.copyOf(lateTicks.values()));
    lateTicks.clear();
    wakeupSumUs = 0;
    wakeupCount = 0;
    return summary;
  }

  @Override
  public void visitEvent(EventKind kind, int id, long tick, String peer, long unixUs) {
    switch (kind) {
      case FRAGMENT_READY -> getTask(id).setStartUs(tick, 0, unixUs);
      case FRAGMENT_STARTED -> startSecondPhase(Phase.QUEUE, getTask(id), tick, unixUs);
      case FRAGMENT_FINISHED -> finishTask(Phase.STEPS, getTask(id), 1, tick, unixUs);
      case VOTE_STARTED -> startVote(getTask(id), tick, unixUs);
      case VOTE_COUNTED -> {
        if (peer.equals(node)) {
          finishTask(Phase.VOTE_SYNC, getTask(id), 0, tick, unixUs);
        }
      }
      case SEALED -> startSecondPhase(Phase.SEALING, getTask(id), tick, unixUs);
      case COMMAND_SENT -> addCommand(getTask(id), tick, peer, unixUs);
      case LOOP_WOKEN -> {
        addSample(Phase.WAKEUP, id);
        wakeupSumUs += Math.min(id, MAX_WAKEUP_SAMPLE_US);
        wakeupCount++;
      }
      default -> {}
    }
  }

  private void startVote(Task group, long tick, long unixUs) {
    // The decisions on delayed inputs have negative ids, and wait for the previous tick's workers.
    if (group.id >= 0 && group.getStartUs(tick, 0) == 0 && isRecent(tick, unixUs)) {
      addSample(Phase.INPUTS, unixUs - lastTickStartUs);
    }
    group.setStartUs(tick, 0, unixUs);
  }

  private void startSecondPhase(Phase firstPhase, Task task, long tick, long unixUs) {
    finishPhase(firstPhase, task.getStartUs(tick, 0), tick, unixUs);
    task.setStartUs(tick, 1, unixUs);
  }

  private void finishTask(Phase phase, Task task, int eventIndex, long tick, long unixUs) {
    long startUs = task.getStartUs(tick, eventIndex);
    if (finishPhase(phase, startUs, tick, unixUs)) {
      // A task that overruns the deadline is as slow as one can matter.
      task.sumUs += Math.clamp(unixUs - startUs, 0, timing.deadlineUs());
      task.count++;
    }
  }

  /** Returns false, and counts nothing, for an unknown start or an old tick. */
  private boolean finishPhase(Phase phase, long startUs, long tick, long unixUs) {
    boolean isCounted = startUs != 0 && isRecent(tick, unixUs);
    if (isCounted) {
      addSample(phase, unixUs - startUs);
    }
    return isCounted;
  }

  private void addCommand(Task group, long tick, String substation, long unixUs) {
    if (!isRecent(tick, unixUs)) {
      return;
    }
    finishPhase(Phase.WORKERS, group.getStartUs(tick, 1), tick, unixUs);
    addSample(Phase.CYCLE, unixUs - lastTickStartUs);
    if (unixUs - lastTickStartUs > timing.deadlineUs() && lateTicks.size() < MAX_LATE_TICKS) {
      lateTicks.compute(
          new GroupTick(group.id, tick),
          (_, known) ->
              new LateTick(
                  group.id,
                  tick,
                  known == null ? 1 : known.commandCount() + 1,
                  substation,
                  unixUs - lastTickStartUs));
    }
  }

  /** Also makes {@link #lastTickStartUs} the start of {@code tick}. */
  private boolean isRecent(long tick, long unixUs) {
    if (tick != lastTick) {
      lastTick = tick;
      lastTickStartUs = timing.getStartUs(tick);
    }
    return Math.abs(unixUs - lastTickStartUs) <= MAX_AGE_US;
  }

  private Task getTask(int id) {
    if (lastTask.id != id || !lastTask.isActive) {
      lastTask = tasksById.computeIfAbsent(id, Task::new);
      lastTask.isActive = true;
    }
    return lastTask;
  }

  /** Most durations are in the first buckets. */
  private void addSample(Phase phase, long durationUs) {
    int index = 0;
    while (index < BOUNDS_US.length && durationUs > BOUNDS_US[index]) {
      index++;
    }
    counts[phase.ordinal()][index]++;
    sumsUs[phase.ordinal()] += Math.max(0, durationUs);
  }

  private List<PhaseLatency> takePhases() {
    List<PhaseLatency> phases = new ArrayList<>();
    for (Phase phase : Phase.values()) {
      List<Long> phaseCounts = new ArrayList<>(BOUNDS_US.length + 1);
      long sampleCount = 0;
      for (long count : counts[phase.ordinal()]) {
        phaseCounts.add(count);
        sampleCount += count;
      }
      if (sampleCount > 0) {
        phases.add(new PhaseLatency(phase, phaseCounts, sumsUs[phase.ordinal()]));
        Arrays.fill(counts[phase.ordinal()], 0);
        sumsUs[phase.ordinal()] = 0;
      }
    }
    return phases;
  }
}
