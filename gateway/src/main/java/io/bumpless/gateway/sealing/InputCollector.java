package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Buffers a group's sensor inputs, or its delayed ones, for its undecided ticks. */
final class InputCollector {
  /**
   * Inputs are kept for this many ticks after the decided ones, ahead of the clock, and after their
   * deadline.
   */
  private static final int WINDOW_TICKS = 64;

  /** Covers the PMU adapter's longest delay, for a device whose clock is as far ahead. */
  private static final int MIN_LEAD_US = 2_000_000;

  /** Ticks this close to the decided ones ignore the budget, so that no group can stop another. */
  private static final int RESERVED_TICKS = 4;

  private static final int MAX_SPARE_BUFFERS = 2;

  private final InputBudget budget;

  private final NavigableMap<Long, TickInputs> inputsByTick = new TreeMap<>();
  private final Deque<TickInputs> spareBuffers = new ArrayDeque<>();
  private final TickInputs noInputs = new TickInputs();

  private long firstTick;
  private long clockTick;
  private long deadlineTicks;
  private long leadTicks = WINDOW_TICKS;

  /** Most inputs are for the same tick as the one before, so they skip the map. */
  private long cachedTick = -1;

  private TickInputs cachedInputs = noInputs;

  InputCollector(InputBudget budget) {
    this.budget = budget;
  }

  /** Keeps an input, unless its tick is decided, too far ahead or full. */
  void storeInput(long tick, int streamId, Value value) {
    if (tick < firstTick
        || (tick > firstTick + WINDOW_TICKS
            && (tick < getOldestRecentTick() || tick > clockTick + leadTicks))) {
      return;
    }
    if (tick >= firstTick + RESERVED_TICKS && !budget.hasRoomFor(value.length())) {
      return;
    }
    if (tick != cachedTick) {
      cachedTick = tick;
      cachedInputs =
          inputsByTick.computeIfAbsent(
              tick, _ -> spareBuffers.isEmpty() ? new TickInputs() : spareBuffers.pop());
    }
    int previousBytes = cachedInputs.getSizeBytes();
    cachedInputs.addInput(streamId, value);
    budget.addBytes(cachedInputs.getSizeBytes() - previousBytes);
  }

  /** Takes the inputs of a peer's record, so that this member need not wait for its own copies. */
  void addPeerInputs(SealRecord sealed) {
    Value value = new Value();
    for (int streamId : sealed.streamIds()) {
      sealed.readInput(streamId, value);
      storeInput(sealed.tick(), streamId, value);
    }
  }

  /** Drops the decided ticks, and takes this member's reading of its clock. */
  void advance(long decidedEndTick, long currentTick, Timing timing) {
    deadlineTicks = timing.countTicks(timing.deadlineUs());
    leadTicks = Math.max(WINDOW_TICKS, timing.countTicks(MIN_LEAD_US));
    if (decidedEndTick != firstTick || currentTick != clockTick) {
      firstTick = decidedEndTick;
      clockTick = currentTick;
      discardRange(0, firstTick);
      discardRange(firstTick + WINDOW_TICKS + 1, getOldestRecentTick());
    }
  }

  void discardAll() {
    discardRange(0, Long.MAX_VALUE);
  }

  TickInputs getInputs(long tick) {
    return tick == cachedTick ? cachedInputs : inputsByTick.getOrDefault(tick, noInputs);
  }

  /** Returns the first tick from {@code tick} on that has an input, or {@link Long#MAX_VALUE}. */
  long findInputTick(long tick) {
    for (Map.Entry<Long, TickInputs> entry : inputsByTick.tailMap(tick).entrySet()) {
      if (!entry.getValue().isEmpty()) {
        return entry.getKey();
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the newest undecided tick that has inputs, or 0. */
  long getNewestTick() {
    return inputsByTick.isEmpty() ? 0 : inputsByTick.lastKey();
  }

  /** The input wait grows with the deadline, and no input may expire during it. */
  private long getOldestRecentTick() {
    return clockTick - deadlineTicks - WINDOW_TICKS;
  }

  private void discardRange(long fromTick, long endTick) {
    cachedTick = -1;
    for (Long tick; (tick = inputsByTick.ceilingKey(fromTick)) != null && tick < endTick; ) {
      TickInputs inputs = requireNonNull(inputsByTick.remove(tick));
      budget.addBytes(-inputs.getSizeBytes());
      if (spareBuffers.size() < MAX_SPARE_BUFFERS) {
        inputs.clear();
        spareBuffers.push(inputs);
      }
    }
  }
}
