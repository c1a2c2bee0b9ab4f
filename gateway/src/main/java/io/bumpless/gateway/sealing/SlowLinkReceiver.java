package io.bumpless.gateway.sealing;

import io.bumpless.model.HeldValue;
import io.bumpless.model.StepRate;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.RateHistory;
import io.bumpless.stream.Subscription;

/**
 * Offers each output of a slow producer as an input of the tick at which it is due. Until then it
 * stays in the subscription, which starts early enough to get it again after a restart.
 */
final class SlowLinkReceiver extends LinkReceiver {
  /** An output that is later than this is given up, and no tick waits for the next one. */
  private static final int MAX_LAG_TICKS = 2;

  private boolean isStalled;

  SlowLinkReceiver(Context context, DelayedLink link, long decidedEndTick) {
    super(
        context,
        link,
        new Subscription.Start(findFirstNeededTick(link.rates(), decidedEndTick), 0, false));
  }

  @Override
  boolean awaitOutput(long tick, RateHistory rates, Epoch epoch) {
    long releaseTick = rates.findReleaseTick(tick);
    if (releaseTick == RateHistory.NO_TICK
        || context.collector().getInputs(tick).isResolved(link.sealedStreamId())) {
      return false;
    }
    // A member that lags may not know yet that the producer has switched to another rate. So it
    // looks at each tick whose output could be due, from the newest on.
    for (long candidate : link.rates().listCandidateTicks(tick)) {
      if (candidate < releaseTick) {
        break;
      }
      if (!subscription.readFrame(candidate, frame)) {
        return !isStalled && candidate >= subscription.getEndTick();
      }
      if (offerOutput(candidate, tick)) {
        break;
      }
    }
    return false;
  }

  /** Returns false unless {@link #frame} has an output of {@code releaseTick} for {@code tick}. */
  private boolean offerOutput(long releaseTick, long tick) {
    StepRate rate = link.rates().findRate(frame.getEpoch());
    frame.readValue(0, value);
    if (value.kind() != ValueKind.PRESENT
        || rate == null
        || releaseTick + rate.latencyTicks() != tick) {
      return false;
    }
    byte[] sealed = HeldValue.encode(releaseTick, value);
    value.wrap(ValueKind.PRESENT, sealed, 0, sealed.length);
    context.collector().storeInput(tick, link.sealedStreamId(), value);
    return true;
  }

  @Override
  void handleFrame() {
    StepRate rate = link.rates().findRate(frame.getEpoch());
    if (rate != null && rate.findReleaseTick(frame.getTick()) < frame.getEndTick()) {
      isStalled = false;
      traceOutput(rate.findReleaseTick(frame.getTick()) + rate.latencyTicks());
      context.onInput().run();
    }
  }

  /** Skips the frames that are too late, and those that never existed. */
  void advance(long decidedEndTick) {
    long firstTick = link.rates().findFirstTick();
    long neededTick = findFirstNeededTick(link.rates(), decidedEndTick);
    long endTick = subscription.getEndTick();
    if (firstTick != Epoch.NOT_ACTIVATED
        && endTick < Math.max(firstTick, Math.min(neededTick, decidedEndTick - MAX_LAG_TICKS))) {
      isStalled = endTick >= firstTick;
      subscription.restartAt(neededTick);
    }
    subscription.release(neededTick);
  }

  /** A change can add a release at any undecided tick. */
  private static long findFirstNeededTick(RateHistory rates, long decidedEndTick) {
    long tick =
        Math.min(rates.findFirstPendingTick(decidedEndTick - MAX_LAG_TICKS), decidedEndTick);
    return rates.findFirstTick() == Epoch.NOT_ACTIVATED
        ? tick
        : Math.max(tick, rates.findFirstTick());
  }
}
