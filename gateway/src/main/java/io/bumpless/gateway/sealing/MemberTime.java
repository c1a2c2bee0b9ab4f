package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.runtime.Clock;

/**
 * What one member knows of the time, from its own clock, its peers' and the substations' inputs.
 */
final class MemberTime {
  private final Clock clock;
  private final ExpiryClock expiryClock;
  private final DecidedLog decided;
  private final GroupClock groupClock;
  private final GroupClock wallClocks;
  private long clockTick;

  /** The tick of the last input since the previous poll, or 0. */
  private long lastInputTick;

  /** The newest tick near the clock for which a substation has sent an input. */
  private long newestInputTick;

  MemberTime(Members members, DecidedLog decided, SealingContext context) {
    this.decided = decided;
    clock = context.environment().clock();
    expiryClock = context.expiryClock();
    groupClock = new GroupClock(members);
    wallClocks = new GroupClock(members);
  }

  void recordInput(long tick) {
    lastInputTick = tick;
    newestInputTick = tick <= clockTick + 2 ? Math.max(newestInputTick, tick) : newestInputTick;
  }

  void addReport(String sender, GroupMessage.Progress progress, long nowNs) {
    groupClock.addReading(sender, progress.unixUs(), nowNs);
    wallClocks.addReading(sender, progress.wallClockUs(), nowNs);
  }

  /** Records this member's clock, and returns the time by which its input waits expire. */
  long advanceClock(Timing timing, long unixUs, long nowNs) {
    long expiryUs = getExpiryTimeUs(timing, unixUs, nowNs);
    clockTick = timing.getTickAt(unixUs);
    groupClock.addOwnReading(expiryUs, nowNs);
    wallClocks.addOwnReading(unixUs, nowNs);
    return expiryUs;
  }

  long getClockTick() {
    return clockTick;
  }

  long readExpiryClockUs() {
    return expiryClock.getTimeUs(clock.getUnixUs(), clock.getMonotonicNs());
  }

  /**
   * A client without an input withholds a command that is more than one deadline early. The other
   * members' clocks count too, because this one's may be fast. It may also be slow, so it does not
   * count if {@code hasPeerStarted} the tick.
   */
  boolean isTooEarly(long tick, Timing timing, boolean hasPeerStarted) {
    int leadTicks = timing.deadlineUs() < timing.getStartUs(1) ? 0 : 1;
    return (tick > clockTick + leadTicks && !hasPeerStarted)
        || wallClocks.getConfirmedUs(clock.getMonotonicNs())
            < timing.getStartUs(tick) - timing.deadlineUs();
  }

  /** Returns true if {@code tick} has started by the time {@code expiryUs}. */
  boolean hasStarted(long tick, Timing timing, long expiryUs) {
    return timing.getStartUs(tick) <= limitLead(timing, expiryUs, clock.getMonotonicNs());
  }

  /** Returns the end of the ticks whose input wait has passed by the time {@code expiryUs}. */
  long findExpiredEndTick(Timing timing, long expiryUs, long nowNs) {
    return timing.getTickAt(limitLead(timing, expiryUs - timing.inputWaitUs(), nowNs)) + 1;
  }

  /** Like {@link #findExpiredEndTick}, but it reads the peers' clocks only once this one agrees. */
  boolean hasExpired(long tick, Timing timing, long expiryUs, long nowNs) {
    return tick <= timing.getTickAt(expiryUs - timing.inputWaitUs())
        && tick < findExpiredEndTick(timing, expiryUs, nowNs);
  }

  long estimatePresentTick(Timing timing, long newestTick) {
    return groupClock.estimateTick(timing, newestTick, clock.getMonotonicNs());
  }

  /**
   * An estimate cannot be withdrawn. Those that a fast clock sent far ahead would form a majority
   * with the next wrong clock's, long after it was corrected.
   */
  private long limitLead(Timing timing, long timeUs, long nowNs) {
    return Math.min(timeUs, groupClock.getConfirmedUs(nowNs) + timing.deadlineUs());
  }

  private long getExpiryTimeUs(Timing timing, long unixUs, long nowNs) {
    long newestTick = Math.max(newestInputTick, decided.getEndTick() - 1);
    expiryClock.checkStart(
        timing.getStartUs(newestTick),
        newestTick >= timing.getTickAt(unixUs - timing.deadlineUs()) - 1,
        nowNs);
    if (isCurrent(timing, lastInputTick, unixUs)
        || isCurrent(timing, decided.getEndTick() - 1, unixUs)) {
      expiryClock.confirmTime(unixUs, nowNs);
    }
    if (lastInputTick != 0) {
      expiryClock.recordInput(nowNs);
      lastInputTick = 0;
    }
    return expiryClock.getTimeUs(unixUs, nowNs);
  }

  /** A tick confirms no time at which its own input wait would already be over. */
  private static boolean isCurrent(Timing timing, long tick, long unixUs) {
    return tick > timing.getTickAt(unixUs - timing.inputWaitUs())
        && tick <= timing.getTickAt(unixUs) + 1;
  }
}
