package io.bumpless.worker.rehearsal;

import io.bumpless.engine.Rehearsal;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.stream.Frame;
import io.bumpless.stream.Subscription;
import io.bumpless.stream.SubscriptionSet;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Fetches the values of the last few ticks, which publishers still retain, so a change does not
 * wait for ticks to pass.
 */
final class RecentInputs {
  /** After this time, the inputs that have not arrived are replaced by samples. */
  private static final long TIMEOUT_NS = 150_000_000;

  private final SubscriptionSet subscriptions;
  private final Runnable onComplete;
  private boolean isComplete;

  /** {@code endTick} is the tick after the expected ones, or {@link Replica#UNKNOWN_TICK}. */
  RecentInputs(
      ReplicaServices services, Set<Integer> streamIds, long endTick, Runnable onComplete) {
    this.onComplete = onComplete;
    long firstTick =
        endTick == Replica.UNKNOWN_TICK
            ? StreamMessage.NEWEST_TICK
            : endTick - Rehearsal.MIN_STEP_COUNT;
    subscriptions =
        new SubscriptionSet(
            services.hub(),
            streamIds,
            new Subscription.Start(firstTick, 0, false),
            StreamRoute.NO_PIPELINE,
            this::completeIfFull,
            null);
    services.environment().scheduler().schedule(TIMEOUT_NS, this::complete);
    completeIfFull();
  }

  boolean isComplete() {
    return isComplete;
  }

  /**
   * Returns the present payloads of a stream, oldest first. Once complete, only one executor calls
   * it.
   */
  List<byte[]> getPayloads(int streamId) {
    SubscriptionSet.Location location = subscriptions.locateStream(streamId);
    Subscription subscription = subscriptions.getSubscriptions().get(location.subscriptionIndex());
    List<byte[]> payloads = new ArrayList<>();
    Frame frame = new Frame();
    Value value = new Value();
    for (long tick = subscription.getFirstTick();
        payloads.size() < Rehearsal.MIN_STEP_COUNT && subscription.readFrame(tick, frame);
        tick = frame.getEndTick()) {
      frame.readValue(location.slot(), value);
      if (value.kind() == ValueKind.PRESENT) {
        payloads.add(value.copyPayload());
      }
    }
    return payloads;
  }

  private void completeIfFull() {
    if (subscriptions.getSubscriptions().stream()
        .allMatch(each -> each.getEndTick() - each.getFirstTick() >= Rehearsal.MIN_STEP_COUNT)) {
      complete();
    }
  }

  private void complete() {
    if (!isComplete) {
      isComplete = true;
      subscriptions.close();
      onComplete.run();
    }
  }
}
