package io.bumpless.gateway.delivery.session;

import io.bumpless.model.Timing;
import io.bumpless.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The sessions that have results to send. While a tick's commands arrive from many workers, a
 * session gets one batch per interval instead of one per worker. Its first batch after a pause, and
 * any in the last quarter before a deadline, never waits. See journal/gateway-packets.md.
 */
final class FlushQueue {
  private final Environment environment;
  private final Queue<Session> sessions = new ArrayDeque<>();

  /** When the pending timer starts a turn. */
  private long timerUs = Long.MAX_VALUE;

  FlushQueue(Environment environment) {
    this.environment = environment;
  }

  /**
   * Returns until when a batch with commands of the ticks from {@code minTick} to {@code maxTick}
   * may wait.
   */
  static long getHoldEndUs(Timing timing, long minTick, long maxTick, long lastSentUs, long nowUs) {
    long endUs = lastSentUs + timing.computeMaxCommandHoldUs();
    return nowUs > timing.getStartUs(maxTick) + timing.deadlineUs()
        ? endUs
        : Math.min(endUs, timing.getStartUs(minTick) + timing.computeCommandHoldEndUs());
  }

  void addSession(Session session) {
    sessions.add(session);
  }

  boolean isEmpty() {
    return sessions.isEmpty();
  }

  /** Sends the batches that are due, or all unless {@code areCommandsPending}. */
  void flushSessions(boolean areCommandsPending) {
    long nowUs = environment.clock().getUnixUs();
    for (int count = sessions.size(); count > 0; count--) {
      Session session = sessions.remove();
      long remainingUs = session.getHoldEndUs(nowUs) - nowUs;
      // More remains only if the clock has stepped back.
      if (areCommandsPending && remainingUs > 0 && remainingUs <= Timing.MAX_COMMAND_HOLD_US) {
        sessions.add(session);
        startTimer(nowUs, remainingUs);
      } else {
        session.flush(nowUs);
      }
    }
  }

  private void startTimer(long nowUs, long delayUs) {
    if (nowUs + delayUs < timerUs) {
      timerUs = nowUs + delayUs;
      environment
          .scheduler()
          .schedule(TimeUnit.MICROSECONDS.toNanos(delayUs), () -> timerUs = Long.MAX_VALUE);
    }
  }
}
