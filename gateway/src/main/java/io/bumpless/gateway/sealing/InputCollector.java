package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * Collects a group's inputs for its undecided ticks, and says when a tick may be proposed: when it
 * is complete, or when a majority of members has seen its input wait pass. So one wrong clock
 * refuses nothing.
 */
final class InputCollector {
  /** The payloads of one tick of one group. Inputs beyond this are refused. */
  private static final int MAX_TICK_BYTES = 4 << 20;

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

  private static final int MAX_REPORT_BYTES = 32 * 1024;
  private static final int MIN_RETRANSMISSION_TICKS = 4;
  private static final int MAX_RETRANSMISSION_TICKS = 32;

  private final Members members;
  private final InputBudget budget;
  private final LongPredicate isComplete;
  private final NavigableMap<Long, TickInputs> inputsByTick = new TreeMap<>();
  private final Deque<TickInputs> spareBuffers = new ArrayDeque<>();
  private final TickInputs noInputs = new TickInputs();
  private final long[] expiredEndTicks;
  private final StalledLinks stalledLinks;
  private long firstTick;
  private long clockTick;
  private long deadlineTicks;
  private long leadTicks = WINDOW_TICKS;
  private long checkedFirstTick;
  private long checkedEndTick;
  private long reportedEndTick;
  private int retransmissionTicks = MIN_RETRANSMISSION_TICKS;

  /** Most inputs are for the same tick as the one before, so they skip the map. */
  private long cachedTick = -1;

  private TickInputs cachedInputs = noInputs;

  InputCollector(
      Members members, InputBudget budget, StalledLinks stalledLinks, LongPredicate isComplete) {
    this.stalledLinks = stalledLinks;
    this.isComplete = isComplete;
    this.members = members;
    this.budget = budget;
    this.expiredEndTicks = new long[members.getCount()];
  }

  /** Offers the value of a delayed link. */
  void addInput(long tick, int streamId, Value value) {
    stalledLinks.recordValue(streamId, tick);
    storeInput(tick, streamId, value);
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
    if (cachedInputs.getSizeBytes() + value.length() <= MAX_TICK_BYTES) {
      int previousBytes = cachedInputs.getSizeBytes();
      cachedInputs.addInput(streamId, value);
      budget.addBytes(cachedInputs.getSizeBytes() - previousBytes);
    }
  }

  void addReport(int memberIndex, GroupMessage.InputsExpired report) {
    Value value = new Value();
    for (SealRecord reported : report.records()) {
      for (int streamId : reported.streamIds()) {
        reported.readInput(streamId, value);
        storeInput(reported.tick(), streamId, value);
      }
    }
    expiredEndTicks[memberIndex] = report.endTick();
  }

  /** Forgets which ticks had expired at a member that has restarted. */
  void discardReport(int memberIndex) {
    expiredEndTicks[memberIndex] = 0;
  }

  /**
   * Reports the undecided ticks that have expired here without being complete. A complete tick
   * needs no report, because this member can propose it; so an overloaded group adds no traffic.
   *
   * <p>After the clock is set back, this withdraws the earlier report, which would otherwise form a
   * majority with the next wrong clock.
   */
  void reportExpiredTicks() {
    long endTick = expiredEndTicks[members.getOwnIndex()];
    if (firstTick == checkedFirstTick && endTick == checkedEndTick) {
      return;
    }
    // Without progress, a full report would be the same, so it is only a retransmission.
    boolean isRepetition =
        firstTick == checkedFirstTick
            && reportedEndTick < checkedEndTick
            && firstTick < reportedEndTick;
    checkedFirstTick = firstTick;
    checkedEndTick = endTick;
    boolean isWithdrawal = Math.max(firstTick, endTick) < reportedEndTick;
    if (isWithdrawal
        || (firstTick < endTick
            && !isComplete.test(firstTick)
            && (!isRepetition || endTick % retransmissionTicks == 0))) {
      retransmissionTicks =
          isRepetition
              ? Math.min(2 * retransmissionTicks, MAX_RETRANSMISSION_TICKS)
              : MIN_RETRANSMISSION_TICKS;
      GroupMessage.InputsExpired report = createReport();
      reportedEndTick = Math.max(firstTick, report.endTick());
      members.sendToPeers(report);
    }
  }

  /** Returns this member's inputs for its oldest expired ticks. */
  private GroupMessage.InputsExpired createReport() {
    List<SealRecord> records = new ArrayList<>();
    long endTick = Math.max(firstTick, expiredEndTicks[members.getOwnIndex()]);
    long sizeBytes = 0;
    for (long tick : inputsByTick.subMap(firstTick, endTick).keySet()) {
      if (sizeBytes >= MAX_REPORT_BYTES || isComplete.test(tick)) {
        endTick = tick;
        break;
      }
      records.add(getInputs(tick).createRecord(tick, null, null));
      sizeBytes += records.getLast().payloads().length;
    }
    return new GroupMessage.InputsExpired(endTick > firstTick ? endTick : 0, records);
  }

  /** Drops the decided ticks, and takes this member's reading of its clock. */
  void advance(long decidedEndTick, long currentTick, long expiredEndTick) {
    expiredEndTicks[members.getOwnIndex()] = expiredEndTick;
    if (decidedEndTick != firstTick || currentTick != clockTick) {
      firstTick = decidedEndTick;
      clockTick = currentTick;
      discardRange(0, firstTick);
      discardRange(firstTick + WINDOW_TICKS + 1, getOldestRecentTick());
    }
  }

  void setTiming(Timing timing) {
    deadlineTicks = timing.countTicks(timing.deadlineUs());
    leadTicks = Math.max(WINDOW_TICKS, timing.countTicks(MIN_LEAD_US));
  }

  void discardAll() {
    discardRange(0, Long.MAX_VALUE);
  }

  TickInputs getInputs(long tick) {
    return tick == cachedTick ? cachedInputs : inputsByTick.getOrDefault(tick, noInputs);
  }

  boolean isExpiredAtMajority(long tick) {
    return members.isMajorityAbove(expiredEndTicks, tick);
  }

  /**
   * Returns the end of the ticks from {@code tick} on that have expired at a majority without
   * inputs.
   */
  long findEmptyEndTick(long tick) {
    long endTick = tick;
    for (long expiredEndTick : expiredEndTicks) {
      if (expiredEndTick > endTick && isExpiredAtMajority(expiredEndTick - 1)) {
        endTick = expiredEndTick;
      }
    }
    Long inputTick = inputsByTick.ceilingKey(tick);
    return inputTick == null ? endTick : Math.min(inputTick, endTick);
  }

  /** Returns the newest undecided tick that has inputs, or 0. */
  long getNewestTick() {
    return inputsByTick.isEmpty() ? 0 : inputsByTick.lastKey();
  }

  /** The input wait and a takeover grow with the deadline, and no input may expire during them. */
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
