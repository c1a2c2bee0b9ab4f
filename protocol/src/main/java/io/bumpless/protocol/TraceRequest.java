package io.bumpless.protocol;

import io.bumpless.model.Timing;
import io.bumpless.protocol.trace.ClockEstimate;

/** From the leader to the tracing of a gateway or worker. */
public sealed interface TraceRequest extends Message {
  /**
   * Asks for a {@link TraceReply.Report}.
   *
   * @param sentNs the leader's monotonic time
   * @param clock the leader's estimate of the receiver's clock
   */
  record Poll(long sentNs, Timing timing, ClockEstimate clock) implements TraceRequest {}

  /**
   * Asks for the {@link TraceReply.Events} of the ticks from {@code firstTick} to {@code lastTick}
   * that were recorded from {@code fromUs} to {@code toUs}.
   *
   * @param substation the only one whose commands are included
   */
  record Query(
      long requestId, long firstTick, long lastTick, long fromUs, long toUs, String substation)
      implements TraceRequest {}
}
