package io.bumpless.client.substation;

import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.protocol.substation.ResultEntry;
import io.bumpless.runtime.Environment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Follows each cycle from its input or first answer, through its deadline, to its final result. */
final class CycleTracker {

  /** Bounds memory in a long outage: beyond it, the oldest cycles end unresolved. */
  private static final int MAX_CYCLE_COUNT = 4_000_000;

  /** For each substation. An input for an older tick counts as a repetition. */
  private static final int MAX_FINISHED_RANGE_COUNT = 64;

  /** Inputs and commands wait while results are reported, so each call reports few. */
  private static final int RESULTS_PER_SLICE = 32;

  /** The cycles of one tick, which share a deadline. */
  private static final class TickCycles {
    final long tick;
    final long startUs;
    final Int2ObjectHashMap<Cycle> cyclesByIndex = new Int2ObjectHashMap<>();
    long deadlineUs;
    boolean isOverdue;

    /** False while every remaining cycle is known to be unresolved. */
    boolean mayHaveResults;

    TickCycles(long tick, long startUs, long deadlineUs) {
      this.tick = tick;
      this.startUs = startUs;
      this.deadlineUs = deadlineUs;
    }

    /** Returns a copy, because a listener may add a cycle while the caller iterates. */
    List<Cycle> copyCycles() {
      return new ArrayList<>(cyclesByIndex.values());
    }
  }

  /** The cycles of one tick that {@link #reportResults} has yet to visit. */
  private record ReportPass(TickCycles cycles, Iterator<Cycle> remaining, boolean isAbandoning) {}

  private final Environment environment;
  private final SubstationOptions options;
  private final SubstationListener listener;
  private final CycleResolver resolver;
  private final NavigableMap<Long, TickCycles> ticks = new TreeMap<>();

  /** The ticks that may have results, so that no report scans the backlog of a long outage. */
  private final NavigableMap<Long, TickCycles> changedTicks = new TreeMap<>();

  private final CRC32 crc = new CRC32();
  private final InputHasher hasher = new InputHasher();
  private long newestAnsweredTick;
  private long newestDeadlineUs;

  /** The deadline of the ticks before {@link #deadlineChangeTick}. */
  private long previousDeadlineUs;

  private long deadlineChangeTick;
  private @Nullable ReportPass reportPass;

  /** Most inputs and results are for the same tick as the one before, so they skip the map. */
  private @Nullable TickCycles lastUsed;

  private int cycleCount;
  private int outstandingCount;

  CycleTracker(
      Environment environment,
      SubstationOptions options,
      SubstationListener listener,
      CycleResolver resolver) {
    this.environment = environment;
    this.options = options;
    this.listener = listener;
    this.resolver = resolver;
    this.newestDeadlineUs = options.timing().deadlineUs();
  }

  /** Returns the count of sent cycles whose final result has not been reported. */
  int getOutstandingCount() {
    return outstandingCount;
  }

  long getNewestDeadlineUs() {
    return newestDeadlineUs;
  }

  /** Returns the time from the start of a tick for which copies of its results are taken. */
  long getComparisonEndUs() {
    return newestDeadlineUs + options.comparisonWindowUs();
  }

  /** Returns the newest tick up to which the deadlines from {@code firstTick} on have passed. */
  long getOverdueTick(long firstTick) {
    long unixUs = environment.clock().getUnixUs();
    long overdueTick = options.timing().getTickAt(unixUs - newestDeadlineUs - 1);
    long previousOverdueTick = options.timing().getTickAt(unixUs - previousDeadlineUs - 1);
    return Math.max(firstTick, previousOverdueTick + 1) < deadlineChangeTick
        ? Math.min(overdueTick, previousOverdueTick)
        : overdueTick;
  }

  /**
   * Sends an input, unless {@code queuedUs} exceeds the deadline: an overloaded client thereby does
   * less work per cycle. Returns false if the cycle already has a different input.
   */
  boolean sendInput(Substation substation, long tick, byte[] payload, long queuedUs) {
    TickCycles cycles = getTickCycles(tick);
    Cycle cycle = getCycle(cycles, substation);
    long elapsedUs = environment.clock().getUnixUs() - cycles.startUs;
    boolean isDuplicate = cycle.isSent();
    long digest = CycleRecord.computeInputDigest(crc, payload, 0, payload.length);
    if (!cycle.setInput(
        payload, digest, hasher.computeHash(payload, 0, payload.length), elapsedUs)) {
      return false;
    }
    if (queuedUs > cycles.deadlineUs) {
      cycle.discardInput();
    } else {
      cycle.transmitInput();
    }
    if (!isDuplicate) {
      outstandingCount++;
      if (cycles.isOverdue) {
        expireCycle(cycles, cycle, elapsedUs);
      }
    }
    cycle.updateStatus(elapsedUs, cycles.deadlineUs);
    return true;
  }

  /** Sends the unanswered inputs again, after a substation was located or a session reopened. */
  void retransmitInputs() {
    long firstTick = options.timing().getTickAt(environment.clock().getUnixUs() - newestDeadlineUs);
    for (TickCycles cycles : ticks.tailMap(firstTick).values()) {
      for (Cycle cycle : cycles.cyclesByIndex.values()) {
        cycle.transmitInput();
      }
    }
  }

  /** Takes one entry of a result batch that arrived at {@code unixUs}. */
  void handleEntry(Substation.Route route, ResultEntry entry, long unixUs) {
    if (entry.tick() > newestAnsweredTick && entry.deadlineUs() != 0) {
      newestAnsweredTick = entry.tick();
      if (newestDeadlineUs != entry.deadlineUs()) {
        previousDeadlineUs = newestDeadlineUs;
        deadlineChangeTick = entry.tick();
        newestDeadlineUs = entry.deadlineUs();
        ticks.tailMap(entry.tick()).values().forEach(later -> setDeadline(later, newestDeadlineUs));
      }
    }
    TickCycles cycles = getTickCycles(entry.tick());
    if (entry.deadlineUs() != 0) {
      setDeadline(cycles, entry.deadlineUs());
    }
    // After the comparison window, a missing cycle may have been reported already.
    Cycle cycle =
        isComparisonOver(cycles, unixUs)
            ? cycles.cyclesByIndex.get(route.substation().index)
            : getCycle(cycles, route.substation());
    if (cycle != null) {
      cycle.handleRecord(route, entry.record(), unixUs - cycles.startUs, cycles.deadlineUs);
      if (!cycle.isUnresolved()) {
        markChanged(cycles);
      }
    } else if (entry.record().inputDigest() == CycleRecord.NO_INPUT) {
      route.substation().guard.reportSeal(entry.tick(), SealedInput.NONE, cycles.deadlineUs);
    }
  }

  /**
   * Reports and forgets some of the resolved cycles whose comparison window has ended. Returns true
   * if more are due.
   */
  boolean reportResults() {
    for (int count = 0; count < RESULTS_PER_SLICE; count++) {
      ReportPass pass = reportPass != null ? reportPass : startReportPass();
      reportPass = pass;
      if (pass == null) {
        return false;
      }
      if (pass.remaining.hasNext()) {
        Cycle cycle = pass.remaining.next();
        if (pass.isAbandoning || !cycle.isUnresolved()) {
          finishCycle(pass.cycles, cycle);
        }
      } else {
        reportPass = null;
        if (pass.cycles.cyclesByIndex.isEmpty()) {
          ticks.remove(pass.cycles.tick);
          changedTicks.remove(pass.cycles.tick);
          lastUsed = null;
        }
      }
    }
    return true;
  }

  private @Nullable ReportPass startReportPass() {
    long unixUs = environment.clock().getUnixUs();
    boolean hasResults =
        !changedTicks.isEmpty() && isComparisonOver(changedTicks.firstEntry().getValue(), unixUs);
    if (!hasResults && (ticks.isEmpty() || !isAbandoned(ticks.firstEntry().getValue(), unixUs))) {
      return null;
    }
    TickCycles cycles = (hasResults ? changedTicks : ticks).firstEntry().getValue();
    checkDeadline(cycles);
    cycles.mayHaveResults = false;
    changedTicks.remove(cycles.tick);
    return new ReportPass(cycles, cycles.copyCycles().iterator(), !hasResults);
  }

  private boolean isAbandoned(TickCycles cycles, long unixUs) {
    return isComparisonOver(cycles, unixUs)
        && (cycleCount > MAX_CYCLE_COUNT
            || unixUs - cycles.startUs > options.resolutionTimeoutUs());
  }

  private void markChanged(TickCycles cycles) {
    if (!cycles.mayHaveResults) {
      cycles.mayHaveResults = true;
      changedTicks.put(cycles.tick, cycles);
    }
  }

  private void finishCycle(TickCycles cycles, Cycle cycle) {
    cycles.cyclesByIndex.remove(cycle.substation.index);
    cycleCount--;
    if (cycle.isSent()) {
      outstandingCount--;
      cycle.substation.finishedTicks.addRange(cycle.tick, cycle.tick + 1);
      cycle.substation.finishedTicks.mergeOldestRanges(MAX_FINISHED_RANGE_COUNT);
    }
    listener.handleResult(cycle.finish());
  }

  private boolean isComparisonOver(TickCycles cycles, long unixUs) {
    return unixUs - cycles.startUs > cycles.deadlineUs + options.comparisonWindowUs();
  }

  private TickCycles getTickCycles(long tick) {
    TickCycles cycles = lastUsed != null && lastUsed.tick == tick ? lastUsed : ticks.get(tick);
    if (cycles == null) {
      cycles = new TickCycles(tick, options.timing().getStartUs(tick), newestDeadlineUs);
      ticks.put(tick, cycles);
      markChanged(cycles);
      scheduleDeadline(cycles);
    }
    lastUsed = cycles;
    return cycles;
  }

  private Cycle getCycle(TickCycles cycles, Substation substation) {
    Cycle cycle = cycles.cyclesByIndex.get(substation.index);
    if (cycle == null) {
      cycle = new Cycle(substation, cycles.tick);
      cycles.cyclesByIndex.put(substation.index, cycle);
      markChanged(cycles);
      cycleCount++;
    }
    return cycle;
  }

  private void setDeadline(TickCycles cycles, long deadlineUs) {
    if (deadlineUs != cycles.deadlineUs) {
      cycles.deadlineUs = deadlineUs;
      scheduleDeadline(cycles);
    }
  }

  private void scheduleDeadline(TickCycles cycles) {
    long remainingUs = cycles.startUs + cycles.deadlineUs + 1 - environment.clock().getUnixUs();
    long delayUs = Math.clamp(remainingUs, 0, TimeUnit.SECONDS.toMicros(1));
    environment
        .scheduler()
        .schedule(TimeUnit.MICROSECONDS.toNanos(delayUs), () -> checkDeadline(cycles));
  }

  /** Timers follow the monotonic clock and deadlines the wall clock, so this checks again. */
  private void checkDeadline(TickCycles cycles) {
    if (cycles.isOverdue) {
      return;
    }
    long elapsedUs = environment.clock().getUnixUs() - cycles.startUs;
    if (elapsedUs <= cycles.deadlineUs) {
      scheduleDeadline(cycles);
      return;
    }
    cycles.isOverdue = true;
    for (Cycle cycle : cycles.copyCycles()) {
      expireCycle(cycles, cycle, elapsedUs);
    }
  }

  private void expireCycle(TickCycles cycles, Cycle cycle, long elapsedUs) {
    // The tick stays overdue even if the wall clock has stepped back since.
    cycle.updateStatus(Math.max(elapsedUs, cycles.deadlineUs + 1), cycles.deadlineUs);
    if (cycle.isUnresolved()) {
      resolver.addCycle(cycle);
    }
  }
}
