package io.bumpless.gateway.sealing;

import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.RateHistory;
import io.bumpless.stream.Subscription;

/** Offers the output of tick t as an input of tick t + 1. */
final class FastLinkReceiver extends LinkReceiver {

  FastLinkReceiver(Context context, DelayedLink link) {
    super(context, link, Subscription.Start.NEWEST);
  }

  /** A producer may have had no output before the activation tick. */
  @Override
  boolean awaitOutput(long tick, RateHistory rates, Epoch epoch) {

    boolean wasSlow = rates.findRate(epoch.number() - 1) == null;
    return !context.collector().getInputs(tick).isResolved(link.sealedStreamId())
        && !context.stalledLinks().isStalled(link.sealedStreamId(), tick, epoch.activationTick())
        && (tick != epoch.activationTick() || (hasDelivered() && !wasSlow));
  }

  /** Of a range of absent outputs, only the last can still be in time. */
  @Override
  void handleFrame() {
    long dueTick = frame.getEndTick();
    frame.readValue(0, value);
    if (link.rates().findRate(frame.getEpoch()) == null) {
      value.setMarker(ValueKind.ABSENT);
    }
    traceOutput(dueTick);
    context.stalledLinks().recordValue(link.sealedStreamId(), dueTick);
    context.collector().storeInput(dueTick, link.sealedStreamId(), value);
    subscription.release(dueTick);
    context.onInput().run();
  }
}
