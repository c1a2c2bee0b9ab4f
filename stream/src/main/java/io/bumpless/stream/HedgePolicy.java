package io.bumpless.stream;

import io.bumpless.model.Timing;

/**
 * Decides when a subscription also asks the other pipelines, which triples its frames.
 *
 * <p>It asks when a frame is later in its tick than 95% of the recent ones, which costs a round
 * trip. It keeps asking for as long as that gains time, so machines that stall often pay no round
 * trips, and machines that never do send no further frames. An overloaded cluster mostly stops
 * hedging, so that being late costs no more than being on time.
 */
final class HedgePolicy {
  /** A hedge that was faster than the own pipeline by this much has gained time. */
  private static final long MIN_GAIN_NS = 2_000_000;

  /** After a gain, hedging lasts for this time or this much of each publisher's frames. */
  private static final long MAX_HOLD_NS = 30_000_000_000L;

  private static final int MAX_HOLD_BYTES = 256 << 10;

  /** While frames come after their deadlines anyway, it asks only once in this time. */
  private static final long BACKOFF_NS = 1_000_000_000;

  /** The earliest phase rises by this much per frame, so that it follows a lasting delay. */
  private static final long PHASE_DRIFT_NS = 200_000;

  /** The tolerance is steady if one frame in 20 is overdue. */
  private static final long TOLERANCE_DECREMENT_NS = 50_000;

  private static final long TOLERANCE_INCREMENT_NS = 19 * TOLERANCE_DECREMENT_NS;

  /** Timers fire at multiples of this, so that a node's subscriptions share wake-ups. */
  private static final long TIMER_RESOLUTION_NS = 2_000_000;

  private final StreamHub hub;
  private final Runnable onOverdue;
  private final Runnable timerAction = this::checkOverdue;

  /** The minimum over recent frames of the arrival time minus the periods of all earlier ticks. */
  private long earliestPhaseNs = Long.MAX_VALUE / 2;

  private long toleranceNs;
  private long acceptedNs;
  private long acceptedEndTick;

  /** Whether the newest accepted frame came after its cycle's deadline. */
  private boolean isPastDeadline;

  private long ownEndTick;
  private long backoffEndNs = Long.MIN_VALUE;
  private long overdueNs = Long.MAX_VALUE;
  private long holdEndNs = Long.MIN_VALUE;
  private boolean isTimerPending;

  /** {@code onOverdue} runs when the next frame is overdue. */
  HedgePolicy(StreamHub hub, Runnable onOverdue) {
    this.hub = hub;
    this.onOverdue = onOverdue;
  }

  /** Records that the ticks before {@code endTick} have been accepted. */
  void recordAcceptedFrame(long endTick) {
    Timing timing = hub.getTiming();
    long periodNs = getPeriodNs();
    long deadlineNs = 1000 * timing.deadlineUs();
    acceptedNs = hub.getMonotonicNs();
    acceptedEndTick = endTick;
    isPastDeadline = hub.getUnixUs() > timing.getStartUs(endTick - 1) + timing.deadlineUs();
    toleranceNs += acceptedNs > overdueNs ? TOLERANCE_INCREMENT_NS : -TOLERANCE_DECREMENT_NS;
    toleranceNs = Math.clamp(toleranceNs, deadlineNs / 20, deadlineNs / 4);
    earliestPhaseNs =
        Math.min(earliestPhaseNs + PHASE_DRIFT_NS, acceptedNs - (endTick - 1) * periodNs);
    overdueNs = endTick * periodNs + earliestPhaseNs + toleranceNs;
    if (!isTimerPending) {
      checkOverdue();
    }
  }

  /** Records a {@code copy} of the own pipeline, before it can be accepted. */
  void recordOwnCopy(Frame copy) {
    boolean isOvertaken = copy.endTick > ownEndTick && copy.endTick <= acceptedEndTick;
    ownEndTick = copy.endTick;
    if (isOvertaken && !isPastDeadline) {
      long nowNs = hub.getMonotonicNs();
      if (copy.endTick < acceptedEndTick || nowNs - acceptedNs >= MIN_GAIN_NS) {
        holdEndNs = nowNs + Math.min(MAX_HOLD_NS, MAX_HOLD_BYTES / copy.sizeBytes * getPeriodNs());
      }
    }
  }

  /** Returns true if the other pipelines should keep sending although the own one is current. */
  boolean isHolding(long nowNs) {
    return nowNs < holdEndNs;
  }

  private void checkOverdue() {
    long nowNs = hub.getMonotonicNs();
    isTimerPending = nowNs < overdueNs;
    if (isTimerPending) {
      long timerNs = Math.ceilDiv(overdueNs, TIMER_RESOLUTION_NS) * TIMER_RESOLUTION_NS;
      hub.getScheduler().schedule(timerNs - nowNs, timerAction);
    } else if (!isPastDeadline || nowNs >= backoffEndNs) {
      backoffEndNs = nowNs + BACKOFF_NS;
      onOverdue.run();
    }
  }

  private long getPeriodNs() {
    return 1_000_000_000L / hub.getTiming().rateHz();
  }
}
