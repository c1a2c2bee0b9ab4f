package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link TickInstance} of each undecided tick of one group. It fsyncs this member's
 * estimates before it sends them, and appends the decisions to the log in tick order.
 *
 * <p>An instance whose tick lies inside a decided range is dropped, whatever it has decided.
 */
final class Consensus {
  /** No further tick is started while this member's undecided records have this size. */
  private static final int MAX_IN_FLIGHT_BYTES = 1 << 20;

  private static final int MAX_RETRANSMISSION_BYTES = 64 * 1024;
  private static final long MIN_RETRANSMISSION_INTERVAL_NS = 25_000_000;
  private static final int MAX_RETRANSMISSION_DOUBLINGS = 5;

  /** How much later than the others a healthy member may send its estimate. */
  private static final long ROUND_TOLERANCE_NS = 2_000_000;

  private static final class Slot {
    final TickInstance instance;

    /** Where the log holds the record of this member's estimate. */
    long position;

    /** This member's newest estimate that this process has fsynced. */
    @Nullable Estimate durable;

    boolean isSendDue;
    boolean isDerivationDue;
    long timeoutNs = Long.MAX_VALUE;
    int retransmissionCount;
    long nextRetransmissionNs = Long.MIN_VALUE;

    Slot(String ownName) {
      instance = new TickInstance(ownName);
    }
  }

  private final int groupId;
  private final Members members;
  private final DecidedLog decided;
  private final SealLog sealLog;
  private final SealingCounters counters;
  private final Clock clock;
  private final Tracer tracer;
  private final Runnable requestPoll;
  private final ToLongFunction<String> delaysNs;
  private final NavigableMap<Long, Slot> slots = new TreeMap<>();

  /** This member may vote among the members of the versions up to this one. */
  private long recoveredVersion = -1;

  /** An earlier process may have voted in the first round of the ticks before this one. */
  private long firstFastTick;

  private long inFlightBytes;
  private long sentEndTick;

  Consensus(
      Members members,
      DecidedLog decided,
      StoredGroup stored,
      SealingContext context,
      Runnable requestPoll) {
    this.members = members;
    this.decided = decided;
    this.requestPoll = requestPoll;
    delaysNs = members::getDelayNs;
    groupId = stored.groupId;
    sealLog = context.sealLog();
    counters = context.counters();
    clock = context.environment().clock();
    tracer = context.environment().tracer();
    for (StoredGroup.Logged logged : stored.undecided.tailMap(decided.getEndTick()).values()) {
      Slot slot = getSlot(logged.estimate().getTick());
      slot.instance.restoreOwnEstimate(logged.estimate(), clock.getMonotonicNs());
      slot.position = logged.position();
      inFlightBytes += logged.estimate().sealRecord().payloads().length;
    }
  }

  /** Returns the tick after the last one whose configuration is known. */
  long getWindowEndTick() {
    return decided.getEndTick() + decided.getConfigurations().getWindowTicks();
  }

  boolean isMember(long tick) {
    return members.getMembershipAt(tick).gateways().contains(members.getOwnName());
  }

  /** Returns true if this gateway is a member of {@code tick}, and has recovered its votes. */
  boolean mayVote(long tick) {
    return tick < getWindowEndTick()
        && members.getMembershipAt(tick).version() <= recoveredVersion
        && isMember(tick);
  }

  boolean hasCapacityFor(long tick) {
    return tick == decided.getEndTick() || inFlightBytes < MAX_IN_FLIGHT_BYTES;
  }

  @Nullable Estimate getOwnEstimate(long tick) {
    Slot slot = slots.get(tick);
    return slot == null ? null : slot.instance.getOwnEstimate();
  }

  List<Estimate> listOwnEstimates() {
    List<Estimate> estimates = new ArrayList<>();
    for (Slot slot : slots.values()) {
      Estimate own = slot.instance.getOwnEstimate();
      if (own != null) {
        estimates.add(own);
      }
    }
    return estimates;
  }

  /** Returns the first tick from {@code tick} on that a member has started, or the maximum. */
  long findStartedTick(long tick) {
    Long startedTick = slots.ceilingKey(tick);
    return startedTick == null ? Long.MAX_VALUE : startedTick;
  }

  /** Returns the tick after the newest one of which this member has sent an estimate. */
  long getSentEndTick() {
    return sentEndTick;
  }

  /** Returns since when this member's round of the oldest tick has lasted, or the maximum. */
  long getWaitStartNs() {
    Slot slot = slots.get(decided.getEndTick());
    return slot == null || slot.durable == null ? Long.MAX_VALUE : slot.instance.getRoundStartNs();
  }

  /** Returns the lowest log position of an undecided record. */
  long getOldestPosition() {
    long position = Long.MAX_VALUE;
    for (Slot slot : slots.values()) {
      if (slot.instance.getOwnEstimate() != null) {
        position = Math.min(position, slot.position);
      }
    }
    return position;
  }

  /**
   * Enters the first round of a tick. The fast quorum votes for a record that {@code isComplete}.
   * Any other waits for a second round, which adds the inputs that only the peers have.
   */
  void startTick(SealRecord sealed, boolean isComplete) {
    long tick = sealed.tick();
    boolean isVote =
        isComplete
            && tick >= firstFastTick
            && decided.getConfigurations().getAt(tick).fastQuorum().contains(members.getOwnName());
    logEstimate(getSlot(tick), new Estimate(Estimate.FIRST_ROUND, isVote, sealed));
  }

  /** A member that is more than two windows behind drops it, and fetches the decision later. */
  void handleEstimate(String peer, Estimate estimate) {
    long tick = estimate.getTick();
    if (tick >= decided.getEndTick()
        && tick < getWindowEndTick() + decided.getConfigurations().getWindowTicks()) {
      tracer.recordEvent(EventKind.VOTE_COUNTED, groupId, estimate.getTick(), peer);
      Slot slot = getSlot(tick);
      slot.instance.addEstimate(peer, estimate, clock.getMonotonicNs());
      slot.isDerivationDue = true;
      requestPoll.run();
    }
  }

  /** Forgets the estimates of a peer that has restarted, and so may have lost them. */
  void discardEstimates(String peer) {
    slots.values().forEach(slot -> slot.instance.discardEstimate(peer));
  }

  /** Sends the oldest estimates again. Each is repeated less and less often. */
  void retransmitEstimates(long nowNs) {
    long sizeBytes = 0;
    for (Slot slot : slots.values()) {
      if (slot.durable != null && nowNs >= slot.nextRetransmissionNs) {
        int doublingCount = Math.min(slot.retransmissionCount++, MAX_RETRANSMISSION_DOUBLINGS);
        slot.nextRetransmissionNs = nowNs + (MIN_RETRANSMISSION_INTERVAL_NS << doublingCount);
        slot.isSendDue = true;
      }
      sizeBytes += slot.durable == null ? 0 : RecordIndex.estimateBytes(slot.durable.sealRecord());
      if (sizeBytes >= MAX_RETRANSMISSION_BYTES) {
        return;
      }
    }
  }

  /**
   * Lets this member vote among the members of {@code version}, after it has continued their ticks
   * from {@code answers}, the estimates of its peers. No earlier process has decided {@code
   * endTick}.
   */
  void recoverVotes(long version, List<Estimate> answers, long endTick) {
    firstFastTick = endTick + decided.getConfigurations().getWindowTicks();
    Map<Long, List<Estimate>> answersByTick = new TreeMap<>();
    slots.keySet().forEach(tick -> answersByTick.put(tick, new ArrayList<>()));
    for (Estimate answer : answers) {
      answersByTick.computeIfAbsent(answer.getTick(), _ -> new ArrayList<>()).add(answer);
    }
    answersByTick.forEach(
        (tick, estimates) -> {
          if (tick >= decided.getEndTick() && members.getMembershipAt(tick).version() == version) {
            recoverVote(tick, estimates);
          }
        });
    recoveredVersion = version;
  }

  long getRecoveredVersion() {
    return recoveredVersion;
  }

  /** Sends the estimates that have been fsynced, and appends the ticks that are decided. */
  void learnDecisions() {
    for (Slot slot : slots.values()) {
      Estimate durable = slot.durable;
      if (slot.isSendDue && durable != null) {
        slot.isSendDue = false;
        sentEndTick = Math.max(sentEndTick, durable.getTick() + 1);
        if (durable.getTick() >= decided.getEndTick()) {
          members.sendToMembers(durable.getTick(), durable);
        }
      }
    }
    while (!slots.isEmpty() && slots.firstKey() <= decided.getEndTick()) {
      long tick = slots.firstKey();
      Slot slot = slots.firstEntry().getValue();
      if (tick == decided.getEndTick() && !appendIfDecided(slot)) {
        return;
      }
      Estimate own = slot.instance.getOwnEstimate();
      inFlightBytes -= own == null ? 0 : own.sealRecord().payloads().length;
      slots.remove(tick);
    }
  }

  /**
   * Takes each instance to the round that its estimates allow.
   *
   * @return the monotonic time of the next timeout, or {@link Long#MAX_VALUE}
   */
  long advanceRounds(long nowNs) {
    long nextTimeoutNs = Long.MAX_VALUE;
    for (Map.Entry<Long, Slot> entry : slots.entrySet()) {
      Slot slot = entry.getValue();
      if ((slot.isDerivationDue || nowNs >= slot.timeoutNs) && mayVote(entry.getKey())) {
        advanceRound(slot, members.getMembershipAt(entry.getKey()), nowNs);
      }
      nextTimeoutNs = Math.min(nextTimeoutNs, slot.timeoutNs);
    }
    return nextTimeoutNs;
  }

  private void advanceRound(Slot slot, Membership membership, long nowNs) {
    slot.timeoutNs = Long.MAX_VALUE;
    for (Estimate next; (next = slot.instance.deriveEstimate(membership, false)) != null; ) {
      logEstimate(slot, next);
    }
    slot.isDerivationDue = false;
    Estimate merged = slot.instance.deriveEstimate(membership, true);
    if (merged == null) {
      return;
    }
    long timeoutNs = slot.instance.estimateRoundEndNs(membership, delaysNs) + ROUND_TOLERANCE_NS;
    if (nowNs >= timeoutNs) {
      counters.increment(SealingCounters.Event.ROUND_TIMED_OUT);
      logEstimate(slot, merged);
    } else {
      slot.timeoutNs = timeoutNs;
    }
  }

  private boolean appendIfDecided(Slot slot) {
    Estimate own = slot.durable;
    if (own == null || !slot.instance.isDecided(own, members.getCurrent())) {
      return false;
    }
    if (own.sealRecord().extraTickCount() == 0) {
      decided.append(own.sealRecord(), slot.position);
    } else {
      // The archive takes the last record of a tick, so a range must follow those inside it.
      decided.appendCopy(own.sealRecord());
    }
    return true;
  }

  private void recoverVote(long tick, List<Estimate> answers) {
    Slot slot = getSlot(tick);
    Estimate recovered = slot.instance.deriveRecoveredEstimate(answers);
    if (recovered != null && isMember(tick)) {
      if (slot.instance.getOwnEstimate() == null) {
        counters.increment(SealingCounters.Event.ESTIMATE_RECOVERED);
      }
      logEstimate(slot, recovered);
    }
  }

  private void logEstimate(Slot slot, Estimate next) {
    Estimate previous = slot.instance.getOwnEstimate();
    Estimate own = slot.instance.setOwnEstimate(next, clock.getMonotonicNs());
    tracer.recordEvent(EventKind.VOTE_STARTED, groupId, own.getTick(), members.getOwnName());
    if (previous != null && TickInstance.isSameRecord(previous, own)) {
      sealLog.append(
          new SealLogEntry.Advanced(
              groupId, own.getTick(), slot.position, own.round(), own.isVote()));
    } else {
      slot.position = sealLog.append(new SealLogEntry.Estimated(groupId, own));
      inFlightBytes += own.sealRecord().payloads().length;
      inFlightBytes -= previous == null ? 0 : previous.sealRecord().payloads().length;
    }
    slot.isDerivationDue = true;
    sealLog.runWhenDurable(
        () -> {
          tracer.recordEvent(EventKind.VOTE_COUNTED, groupId, own.getTick(), members.getOwnName());
          slot.durable = own;
          slot.isSendDue = true;
          requestPoll.run();
        });
  }

  private Slot getSlot(long tick) {
    Slot slot = slots.get(tick);
    if (slot == null) {
      slot = new Slot(members.getOwnName());
      slots.put(tick, slot);
    }
    return slot;
  }
}
