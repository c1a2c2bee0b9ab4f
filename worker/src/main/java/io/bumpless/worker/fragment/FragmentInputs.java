package io.bumpless.worker.fragment;

import io.bumpless.stream.Frame;
import io.bumpless.stream.Subscription;
import io.bumpless.stream.SubscriptionSet;
import io.bumpless.worker.replica.ReplicaRevision;
import java.util.Arrays;
import java.util.List;

/** The frames that a fragment reads from gateways and other fragments. */
final class FragmentInputs {
  final SubscriptionSet set;
  final Wiring wiring;

  /** The view of each subscription's frame at the tick that was read last. */
  final Frame[] frames;

  private final Subscription[] subscriptions;

  FragmentInputs(SubscriptionSet set, List<ReplicaRevision> revisions) {
    this.set = set;
    wiring = new Wiring(revisions, set);
    subscriptions = set.getSubscriptions().toArray(Subscription[]::new);
    frames = new Frame[subscriptions.length];
    Arrays.setAll(frames, _ -> new Frame());
  }

  /** Returns the tick after the last one of which every frame has arrived. */
  long getEndTick() {
    long endTick = Long.MAX_VALUE;
    for (Subscription subscription : subscriptions) {
      endTick = Math.min(endTick, subscription.getEndTick());
    }
    return endTick;
  }

  /**
   * Reads the frames of {@code tick}. Returns their epoch, or -1 if one is missing or a step would
   * mix epochs.
   */
  long readFrames(long tick) {
    for (int index = 0; index < frames.length; index++) {
      if (!subscriptions[index].readFrame(tick, frames[index])
          || frames[index].getEpoch() != frames[0].getEpoch()) {
        return -1;
      }
    }
    return frames[0].getEpoch();
  }

  /** Returns the tick after the last one that has the frames that were read. */
  long getRangeEndTick() {
    long endTick = Long.MAX_VALUE;
    for (Frame frame : frames) {
      endTick = Math.min(endTick, frame.getEndTick());
    }
    return endTick;
  }

  void release(long tick) {
    for (Subscription subscription : subscriptions) {
      subscription.release(tick);
    }
  }

  /** Returns the subscriptions that lack {@code tick} and cannot get it. */
  List<Subscription> findExpired(long tick) {
    return set.getSubscriptions().stream()
        .filter(subscription -> subscription.getEndTick() <= tick && subscription.isExpired())
        .toList();
  }
}
