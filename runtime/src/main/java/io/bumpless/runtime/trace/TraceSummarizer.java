package io.bumpless.runtime.trace;

import io.bumpless.model.Timing;
import io.bumpless.protocol.api.PhaseLatency;
import io.bumpless.protocol.api.PhaseLatency.Phase;
import io.bumpless.protocol.trace.TraceBlock;
import io.bumpless.protocol.trace.TraceSummary;
import io.bumpless.protocol.trace.TraceSummary.LateTick;
import io.bumpless.protocol.trace.TraceSummary.Total;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** Reduces a node's consecutive blocks of events to durations. One thread uses it. */
final class TraceSummarizer implements EventVisitor {
  /** An older tick is being replayed, and says nothing about the latency of cycles. */
  private static final long MAX_AGE_US = 10_000_000;

  /** Limits a sample in the means that compare nodes, so that one long stall does not dominate. */
  private static final long MAX_WAKEUP_SAMPLE_US = 20_000;

  private static final int MAX_LATE_TICKS = 1024;
  private static final long UNKNOWN = Long.MIN_VALUE;
  private static final long[] BOUNDS_US =
      PhaseLatency.BOUNDS_US.stream().mapToLong(Long::longValue).toArray();

  private final String node;
  private final long[][] counts = new long[Phase.values().length][BOUNDS_US.length + 1];
  private final long[] sumsUs = new long[Phase.values().length];
  private final Int2ObjectHashMap<Total> durationsByTask = new Int2ObjectHashMap<>();
  private final Map<Long, LateTick> lateTicks = new LinkedHashMap<>();

  /** The times of the events at which phases start, in this block and in the previous one. */
  private Long2LongHashMap startsUs = new Long2LongHashMap(UNKNOWN);

  private Long2LongHashMap previousStartsUs = new Long2LongHashMap(UNKNOWN);
  private Total wakeupDelay = Total.ZERO;
  private Timing timing = Timing.NONE;

  TraceSummarizer(String node) {
    this.node = node;
  }

  TraceSummary summarizeBlock(TraceBlock block) {
    timing = block.timing();
    TraceBlockBuilder.readBlock(block, this);
    List<TraceSummary.Task> tasks = new ArrayList<>();
    durationsByTask.forEachInt((id, duration) -> tasks.add(new TraceSummary.Task(id, duration)));
    var summary =
        new TraceSummary(takePhases(), wakeupDelay, tasks, List.copyOf(lateTicks.values()));
    durationsByTask.clear();
    lateTicks.clear();
    wakeupDelay = Total.ZERO;
    Long2LongHashMap expired = previousStartsUs;
    expired.clear();
    previousStartsUs = startsUs;
    startsUs = expired;
    return summary;
  }

  @Override
  public void visitEvent(EventKind kind, int id, long tick, String peer, long unixUs) {
    if (kind == EventKind.LOOP_WOKEN) {
      addSample(Phase.WAKEUP, id);
      wakeupDelay = wakeupDelay.add(new Total(Math.min(id, MAX_WAKEUP_SAMPLE_US), 1));
      return;
    }
    long ageUs = unixUs - timing.getStartUs(tick);
    if (Math.abs(ageUs) > MAX_AGE_US) {
      return;
    }
    switch (kind) {
      case VOTE_STARTED -> {
        if (findStartUs(kind, id, tick) == UNKNOWN) {
          addSample(Phase.INPUTS, ageUs);
        }
        startsUs.put(createKey(kind, id, tick), unixUs);
      }
      case VOTE_COUNTED -> {
        if (peer.equals(node)) {
          addTask(id, finishPhase(Phase.VOTE_SYNC, EventKind.VOTE_STARTED, id, tick, unixUs));
        }
      }
      case SEALED -> {
        finishPhase(Phase.SEALING, EventKind.VOTE_STARTED, id, tick, unixUs);
        startsUs.put(createKey(kind, id, tick), unixUs);
      }
      case FRAGMENT_READY -> startsUs.put(createKey(kind, id, tick), unixUs);
      case FRAGMENT_STARTED -> {
        finishPhase(Phase.QUEUE, EventKind.FRAGMENT_READY, id, tick, unixUs);
        startsUs.put(createKey(kind, id, tick), unixUs);
      }
      case FRAGMENT_FINISHED ->
          addTask(id, finishPhase(Phase.STEPS, EventKind.FRAGMENT_STARTED, id, tick, unixUs));
      case COMMAND_SENT -> {
        finishPhase(Phase.WORKERS, EventKind.SEALED, id, tick, unixUs);
        addSample(Phase.CYCLE, ageUs);
        if (ageUs > timing.deadlineUs()) {
          addLateCommand(id, tick, peer);
        }
      }
      default -> {}
    }
  }

  /** Returns the duration, or {@link #UNKNOWN} if the phase has no known start. */
  private long finishPhase(Phase phase, EventKind startKind, int id, long tick, long unixUs) {
    long startUs = findStartUs(startKind, id, tick);
    if (startUs == UNKNOWN) {
      return UNKNOWN;
    }
    addSample(phase, unixUs - startUs);
    return unixUs - startUs;
  }

  private long findStartUs(EventKind kind, int id, long tick) {
    long key = createKey(kind, id, tick);
    long startUs = startsUs.get(key);
    return startUs == UNKNOWN ? previousStartsUs.get(key) : startUs;
  }

  private void addTask(int id, long durationUs) {
    if (durationUs >= 0) {
      // A step that overruns its deadline is as slow as a task can matter.
      var sample = new Total(Math.min(durationUs, timing.deadlineUs()), 1);
      durationsByTask.put(id, durationsByTask.getOrDefault(id, Total.ZERO).add(sample));
    }
  }

  private void addLateCommand(int groupId, long tick, String substation) {
    long key = createKey(EventKind.COMMAND_SENT, groupId, tick);
    LateTick known = lateTicks.get(key);
    if (known != null || lateTicks.size() < MAX_LATE_TICKS) {
      lateTicks.put(
          key,
          new LateTick(groupId, tick, known == null ? 1 : known.commandCount() + 1, substation));
    }
  }

  private void addSample(Phase phase, long durationUs) {
    int index = Arrays.binarySearch(BOUNDS_US, durationUs);
    counts[phase.ordinal()][index < 0 ? -index - 1 : index]++;
    sumsUs[phase.ordinal()] += Math.max(0, durationUs);
  }

  private List<PhaseLatency> takePhases() {
    List<PhaseLatency> phases = new ArrayList<>();
    for (Phase phase : Phase.values()) {
      long[] phaseCounts = counts[phase.ordinal()];
      if (Arrays.stream(phaseCounts).anyMatch(count -> count > 0)) {
        phases.add(
            new PhaseLatency(
                phase, Arrays.stream(phaseCounts).boxed().toList(), sumsUs[phase.ordinal()]));
        Arrays.fill(phaseCounts, 0);
        sumsUs[phase.ordinal()] = 0;
      }
    }
    return phases;
  }

  /** The low 24 bits of a tick are unique within {@link #MAX_AGE_US}. */
  private static long createKey(EventKind kind, int id, long tick) {
    return ((long) id << 32) | ((tick & 0xFF_FFFF) << 8) | kind.ordinal();
  }
}
