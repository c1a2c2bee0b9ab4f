package io.bumpless.gateway.sealing;

import io.bumpless.model.Value;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.RateHistory;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import io.bumpless.stream.Frame;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;

/** Receives the outputs of the producer of one delayed link, and offers them for sealing. */
abstract sealed class LinkReceiver permits FastLinkReceiver, SlowLinkReceiver {

  /** What the receivers of one group share. */
  record Context(
      StreamHub hub,
      Tracer tracer,
      int traceId,
      InputCollector collector,
      StalledLinks stalledLinks,
      Runnable onInput) {}

  final Context context;
  final Subscription subscription;
  final Frame frame = new Frame();
  final Value value = new Value();

  /** That of the newest revision, with resolved rates. */
  DelayedLink link;

  private long deliveredEndTick;
  private int historyHash;
  private boolean isClosed;

  LinkReceiver(Context context, DelayedLink link, Subscription.Start start) {
    this.context = context;
    this.link = link;
    subscription = context.hub().subscribe(link.producerStreamId(), start, this::handleFrames);
  }

  /**
   * Returns true if {@code tick} should wait for an output, and offers one that has arrived.
   *
   * @param rates those of the revision that runs {@code tick} from {@code epoch} on
   */
  abstract boolean awaitOutput(long tick, RateHistory rates, Epoch epoch);

  /** Takes {@link #frame}, which is the newest that a quorum has confirmed. */
  abstract void handleFrame();

  final void updateRoute() {
    subscription.setRoute(context.hub().getRoute(link.producerStreamId()), StreamRoute.NO_PIPELINE);
  }

  final void close() {
    isClosed = true;
    subscription.close();
  }

  final boolean hasDelivered() {
    return deliveredEndTick != 0;
  }

  final StreamReport.Delivery describeDelivery() {
    return new StreamReport.Delivery(
        StreamReport.Delivery.DELAYED_INPUT,
        link.producerStreamId(),
        deliveredEndTick - 1,
        historyHash);
  }

  final void traceOutput(long dueTick) {
    context
        .tracer()
        .recordEvent(EventKind.DELAYED_INPUT_RECEIVED, context.traceId(), dueTick, link.producer());
  }

  private void handleFrames() {
    while (!isClosed
        && subscription.readFrame(Math.max(deliveredEndTick, subscription.getFirstTick()), frame)) {
      deliveredEndTick = frame.getEndTick();
      historyHash = (int) frame.getHistoryHash(0);
      handleFrame();
    }
  }
}
