package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.GroupMessage.Estimate;
import io.bumpless.protocol.GroupMessage.NextEstimate;
import io.bumpless.protocol.Membership;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one {@link TickInstance}. It fsyncs this member's estimates before it sends them. */
final class LoggedInstance {
  private static final long MIN_RETRANSMISSION_INTERVAL_NS = 25_000_000;
  private static final int MAX_RETRANSMISSION_DOUBLINGS = 5;

  /** How much later than the others a healthy member may send its estimate. */
  private static final long ROUND_TOLERANCE_NS = 2_000_000;

  /** What the instances of one group share. */
  record Group(int groupId, Members members, SealingContext context, Runnable requestPoll) {}

  private final Group group;
  private final long tick;
  private final int traceId;
  private final TickInstance instance;

  /** Where the log holds the record of this member's estimate. */
  private long position;

  /** This member's newest estimate that this process has fsynced. */
  private @Nullable Estimate durable;

  /** The estimate that the peers have, unless they have asked for it again. */
  private @Nullable Estimate sent;

  private @Nullable SealRecord decision;
  private boolean isSendDue;
  private boolean isDerivationDue;
  private long timeoutNs = Long.MAX_VALUE;
  private int retransmissionCount;
  private long nextRetransmissionNs = Long.MIN_VALUE;

  LoggedInstance(Group group, long tick, SealRecord.Part part) {
    this.group = group;
    this.tick = tick;
    traceId = getTraceId(group.groupId(), part);
    instance = new TickInstance(group.members().getOwnName());
  }

  /** The events of the delayed links have the complement of their group's identifier. */
  static int getTraceId(int groupId, SealRecord.Part part) {
    return part == SealRecord.Part.LINKS ? ~groupId : groupId;
  }

  long getTick() {
    return tick;
  }

  long getPosition() {
    return position;
  }

  @Nullable Estimate getOwnEstimate() {
    return instance.getOwnEstimate();
  }

  /** Returns about the size of this member's record, or 0 if it has none. */
  int getSizeBytes() {
    Estimate own = instance.getOwnEstimate();
    return own == null ? 0 : RecordIndex.estimateBytes(own.sealRecord());
  }

  /** Returns since when this member's round has lasted, or the maximum if it has sent nothing. */
  long getWaitStartNs() {
    return durable == null ? Long.MAX_VALUE : instance.getRoundStartNs();
  }

  /** Returns the monotonic time at which {@link #advanceRound} is due, or the maximum. */
  long getTimeoutNs() {
    return timeoutNs;
  }

  void restoreEstimate(StoredGroup.Logged logged) {
    instance.restoreOwnEstimate(logged.estimate(), readClockNs());
    position = logged.position();
  }

  void addEstimate(String peer, Estimate estimate) {
    getTracer().recordEvent(EventKind.VOTE_COUNTED, traceId, tick, peer);
    instance.addEstimate(peer, estimate, readClockNs());
    isDerivationDue = true;
  }

  /** Returns the estimate that {@code next} stands for, or null if its record has not arrived. */
  @Nullable Estimate resolveEstimate(String peer, NextEstimate next) {
    SealRecord sealed = instance.findRecord(peer, next.recordRound());
    return sealed == null ? null : new Estimate(next.round(), next.isVote(), sealed);
  }

  void discardEstimate(String peer) {
    instance.discardEstimate(peer);
  }

  /** Returns the decided record, which the log holds at {@link #getPosition}, or null. */
  @Nullable SealRecord findDecision() {
    if (decision == null && durable != null && instance.isDecided(durable, getMembership())) {
      decision = durable.sealRecord();
    }
    return decision;
  }

  /** Makes the estimate due again, less and less often. */
  void requestRetransmission(long nowNs) {
    if (durable != null && nowNs >= nextRetransmissionNs) {
      int doublingCount = Math.min(retransmissionCount++, MAX_RETRANSMISSION_DOUBLINGS);
      nextRetransmissionNs = nowNs + (MIN_RETRANSMISSION_INTERVAL_NS << doublingCount);
      sent = null;
      isSendDue = true;
    }
  }

  /** Returns this member's newest fsynced estimate once, if it is due to be sent. */
  @Nullable GroupMessage takeDueEstimate() {
    Estimate due = durable;
    Estimate previous = sent;
    if (!isSendDue || due == null) {
      return null;
    }
    isSendDue = false;
    sent = due;
    return previous != null && TickInstance.isSameRecord(previous, due)
        ? new NextEstimate(
            tick, due.sealRecord().part(), previous.round(), due.round(), due.isVote())
        : due;
  }

  boolean isAdvanceDue(long nowNs) {
    return isDerivationDue || nowNs >= timeoutNs;
  }

  /** Enters the round that the estimates allow. This gateway must be allowed to vote. */
  void advanceRound(long nowNs) {
    Membership membership = getMembership();
    timeoutNs = Long.MAX_VALUE;
    for (Estimate next; (next = instance.deriveEstimate(membership, false)) != null; ) {
      logEstimate(next);
    }
    isDerivationDue = false;
    Estimate merged = instance.deriveEstimate(membership, true);
    if (merged == null) {
      return;
    }
    long roundEndNs = instance.estimateRoundEndNs(membership, group.members()) + ROUND_TOLERANCE_NS;
    if (nowNs >= roundEndNs) {
      group.context().counters().increment(SealingCounters.Event.ROUND_TIMED_OUT);
      logEstimate(merged);
    } else {
      timeoutNs = roundEndNs;
    }
  }

  /** Continues after a restart, from the estimates of the peers' {@code answers}. */
  void recoverEstimate(List<Estimate> answers) {
    Estimate recovered = instance.deriveRecoveredEstimate(answers);
    if (recovered != null) {
      if (instance.getOwnEstimate() == null) {
        group.context().counters().increment(SealingCounters.Event.ESTIMATE_RECOVERED);
      }
      logEstimate(recovered);
    }
  }

  /** Makes {@code next} this member's estimate, which is due to be sent after the next fsync. */
  void logEstimate(Estimate next) {
    SealLog sealLog = group.context().sealLog();
    String ownName = group.members().getOwnName();
    Estimate previous = instance.getOwnEstimate();
    Estimate own = instance.setOwnEstimate(next, readClockNs());
    getTracer().recordEvent(EventKind.VOTE_STARTED, traceId, tick, ownName);
    if (previous != null && TickInstance.isSameRecord(previous, own)) {
      sealLog.append(
          new SealLogEntry.Advanced(group.groupId(), tick, position, own.round(), own.isVote()));
    } else {
      position = sealLog.append(new SealLogEntry.Estimated(group.groupId(), own));
    }
    isDerivationDue = true;
    sealLog.runWhenDurable(
        () -> {
          getTracer().recordEvent(EventKind.VOTE_COUNTED, traceId, tick, ownName);
          durable = own;
          isSendDue = true;
          group.requestPoll().run();
        });
  }

  private Membership getMembership() {
    return group.members().getMembershipAt(tick);
  }

  private Tracer getTracer() {
    return group.context().environment().tracer();
  }

  private long readClockNs() {
    return group.context().environment().clock().getMonotonicNs();
  }
}
