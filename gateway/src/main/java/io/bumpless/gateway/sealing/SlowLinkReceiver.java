package io.bumpless.gateway.sealing;

import io.bumpless.model.HeldValue;
import io.bumpless.model.StepRate;
import io.bumpless.model.Timing;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.RateHistory;
import io.bumpless.stream.Subscription;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Offers each output of a slow producer as an input of the tick at which it is due. It needs only
 * the frames of release ticks, and after a restart subscribes from the oldest one that is pending.
 */
final class SlowLinkReceiver extends LinkReceiver {
  /** An output that is later than this is given up, and no tick waits for the next one. */
  private static final int MAX_LAG_TICKS = 2;

  /** {@code sealed} is the result of {@link HeldValue#encode}. */
  @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor modified.
  private record Output(long epoch, byte[] sealed) {}

  private static final long MIN_LATE_REPORT_US = 3_000_000;

  private final NavigableMap<Long, Output> outputsByReleaseTick = new TreeMap<>();
  private boolean isStalled;

  /** The last decided tick while an output was overdue. */
  private long lateTick = RateHistory.NO_TICK;

  SlowLinkReceiver(Context context, DelayedLink link, long decidedEndTick) {
    super(
        context,
        link,
        new Subscription.Start(findFirstNeededTick(link.rates(), 0, decidedEndTick), 0, false));
  }

  @Override
  boolean awaitOutput(long tick, RateHistory rates, Epoch epoch) {
    long releaseTick = findNewestOutputTick(tick, rates);
    if (releaseTick == RateHistory.NO_TICK
        || context.collector().getInputs(tick).isResolved(link.sealedStreamId())) {
      return false;
    }
    Output output = outputsByReleaseTick.get(releaseTick);
    if (output == null) {
      return !isStalled && releaseTick >= subscription.getEndTick();
    }
    // `rates` may assume the tick of an attempt that has failed, so the output's epoch decides.
    StepRate rate = rates.findRate(output.epoch());
    if (rate != null && releaseTick + rate.latencyTicks() == tick) {
      value.wrap(ValueKind.PRESENT, output.sealed(), 0, output.sealed().length);
      context.collector().storeInput(tick, link.sealedStreamId(), value);
    }
    return false;
  }

  /** Returns the newest release for {@code dueTick} that is not known to have no output. */
  private long findNewestOutputTick(long dueTick, RateHistory rates) {
    long releaseTick = rates.findReleaseTick(dueTick);
    while (subscription.readFrame(releaseTick, frame) && frame.getKind(0) != ValueKind.PRESENT) {
      releaseTick = rates.findReleaseTick(dueTick, releaseTick);
    }
    return releaseTick;
  }

  @Override
  void handleFrame() {
    frame.readValue(0, value);
    if (value.kind() == ValueKind.PRESENT) {
      outputsByReleaseTick.put(
          frame.getTick(), new Output(frame.getEpoch(), HeldValue.encode(frame.getTick(), value)));
    }
    StepRate rate = link.rates().findRate(frame.getEpoch());
    if (rate != null && rate.findReleaseTick(frame.getTick()) < frame.getEndTick()) {
      isStalled = false;
      traceOutput(rate.findReleaseTick(frame.getTick()) + rate.latencyTicks());
      context.onInput().run();
    }
  }

  /** Drops the outputs that are no longer pending, and skips late frames that it does not need. */
  void advance(long decidedEndTick) {
    RateHistory rates = link.rates();
    long pendingTick = findFirstNeededTick(rates, 0, decidedEndTick);
    outputsByReleaseTick.headMap(pendingTick).clear();
    // The unreleased frames limit the subscription's window, and so the outputs that are kept.
    subscription.release(pendingTick);
    long firstTick = rates.findFirstTick();
    long endTick = subscription.getEndTick();
    long unreceivedTick = rates.findFirstPendingTick(endTick, 0);
    if (unreceivedTick < rates.findFirstPendingTick(endTick, decidedEndTick)) {
      lateTick = decidedEndTick - 1;
    }
    long neededTick = findFirstNeededTick(rates, endTick, decidedEndTick);
    if (firstTick != Epoch.NOT_ACTIVATED
        && endTick < Math.max(firstTick, Math.min(neededTick, decidedEndTick - MAX_LAG_TICKS))) {
      isStalled |= unreceivedTick < neededTick;
      subscription.restartAt(neededTick);
    }
  }

  /** Returns true for a period after an output was overdue, and for at least three seconds. */
  boolean hasLateOutput(long decidedEndTick, Timing timing) {
    long reportTicks =
        Math.max(link.rates().getNewestRate().periodTicks(), timing.countTicks(MIN_LATE_REPORT_US));
    return lateTick != RateHistory.NO_TICK && decidedEndTick <= lateTick + reportTicks;
  }

  /** A change can add a release at any undecided tick. */
  private static long findFirstNeededTick(RateHistory rates, long minTick, long decidedEndTick) {
    long tick =
        Math.min(
            rates.findFirstPendingTick(minTick, decidedEndTick - MAX_LAG_TICKS), decidedEndTick);
    return rates.findFirstTick() == Epoch.NOT_ACTIVATED
        ? tick
        : Math.max(tick, rates.findFirstTick());
  }
}
