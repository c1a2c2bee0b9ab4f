package io.bumpless.stream;

import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;

/** Reports the copies of one subscription that differ: to their publisher, or to the manager. */
final class DivergenceReporter implements CopyComparator.Listener {
  /** A difference between unvoted replicas is reported for this long. Snapshots show it later. */
  private static final long REPORT_NS = 5_000_000_000L;

  private final StreamHub hub;
  private final int[] streamIds;
  private StreamRoute route;
  private long differingTick = Long.MAX_VALUE;
  private long expiryNs;

  DivergenceReporter(StreamHub hub, int[] streamIds, StreamRoute route) {
    this.hub = hub;
    this.streamIds = streamIds;
    this.route = route;
  }

  /** A new generation ends the report. */
  void setRoute(StreamRoute newRoute) {
    if (newRoute.generation() != route.generation()) {
      differingTick = Long.MAX_VALUE;
    }
    route = newRoute;
  }

  /** Returns the tick at which unvoted replicas have lately differed, or {@link Long#MAX_VALUE}. */
  long pollDifferingTick(long nowNs) {
    differingTick = nowNs < expiryNs ? differingTick : Long.MAX_VALUE;
    return differingTick;
  }

  @Override
  public void handleOutvoted(Publisher publisher, Frame wrong, Frame right) {
    hub.recordDivergence(publisher.peer.name, streamIds[0], right.tick);
    // With a quorum of one, two copies cannot tell which is right. Both must recompute.
    if (route.quorum() == 1) {
      if (differingTick == Long.MAX_VALUE && route.hasUnvotedReplicas()) {
        differingTick = right.tick;
        expiryNs = hub.getMonotonicNs() + REPORT_NS;
      }
      return;
    }
    publisher.isSuspect |= !publisher.isInOwnPipeline;
    for (int slot = 0; slot < streamIds.length; slot++) {
      if (!wrong.hasSameSlot(right, slot)) {
        publisher.peer.addControl(
            new StreamMessage.Outvoted(
                streamIds[slot], right.tick, hub.isTrusted() || publisher.isInOwnPipeline));
      }
    }
  }
}
