package io.bumpless.protocol;

import io.bumpless.protocol.trace.TraceBlock;
import io.bumpless.protocol.trace.TraceSummary;
import java.util.List;

/** From the tracing of a gateway or worker to the leader. */
public sealed interface TraceReply extends Message {
  /**
   * The answer to a {@link TraceRequest.Poll}.
   *
   * @param unixUs the sender's uncorrected wall clock
   * @param summaries those that no earlier report had
   */
  record Report(long pollNs, long unixUs, List<TraceSummary> summaries) implements TraceReply {}

  /** The answer to a {@link TraceRequest.Query}; empty if the events are no longer stored. */
  record Events(long requestId, TraceBlock block) implements TraceReply {}
}
