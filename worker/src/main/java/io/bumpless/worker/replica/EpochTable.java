package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.stream.ActivationFrames;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;

/**
 * The activation ticks that this worker knows. It takes them only from managers and gateways, never
 * from a worker.
 */
public final class EpochTable {
  private record Watch(long epoch, int groupId) {}

  private final StreamHub hub;
  private final Runnable onActivation;
  private Long2LongHashMap activationTicks = new Long2LongHashMap(Epoch.NOT_ACTIVATED);
  private Map<Watch, Subscription> subscriptions = new LinkedHashMap<>();
  private Timing timing = new Timing(1, 0, 0);
  private long latestEpoch;

  public EpochTable(StreamHub hub, Runnable onActivation) {
    this.hub = hub;
    this.onActivation = onActivation;
  }

  public Timing getTiming() {
    return timing;
  }

  /**
   * Returns the activation tick of {@code epoch}, or {@link Epoch#NOT_ACTIVATED}. That of epoch 0
   * is 0.
   */
  public long getActivationTick(long epoch) {
    return epoch == 0
        ? 0
        : epoch == Long.MAX_VALUE ? Epoch.NOT_ACTIVATED : activationTicks.get(epoch);
  }

  /** Returns the highest epoch of which the assignment says what it changes on this worker. */
  public long getLatestEpoch() {
    return latestEpoch;
  }

  /**
   * Returns false if {@code assignment} contradicts a known tick, which means that this machine
   * corrupted it.
   */
  public boolean applyAssignment(WorkerAssignment assignment) {
    Long2LongHashMap known = activationTicks;
    activationTicks = new Long2LongHashMap(Epoch.NOT_ACTIVATED);
    latestEpoch = assignment.latestEpoch();
    timing = assignment.timing();
    boolean isConsistent = true;
    for (Epoch epoch : assignment.epochs()) {
      long knownTick = known.get(epoch.number());
      long tick =
          epoch.activationTick() == Epoch.NOT_ACTIVATED ? knownTick : epoch.activationTick();
      isConsistent &= knownTick == Epoch.NOT_ACTIVATED || knownTick == tick;
      if (tick != Epoch.NOT_ACTIVATED) {
        activationTicks.put(epoch.number(), tick);
      }
    }
    watchPendingEpochs(assignment.regions());
    return isConsistent;
  }

  private void watchPendingEpochs(List<WorkerAssignment.RegionPlan> regions) {
    Map<Watch, Subscription> unplanned = subscriptions;
    subscriptions = new LinkedHashMap<>();
    for (WorkerAssignment.RegionPlan region : regions) {
      for (WorkerAssignment.Preparation preparation : region.preparations()) {
        for (int groupId : preparation.groupIds()) {
          Watch watch = new Watch(preparation.epoch(), groupId);
          if (getActivationTick(watch.epoch()) == Epoch.NOT_ACTIVATED) {
            subscriptions.put(
                watch,
                Objects.requireNonNullElseGet(unplanned.remove(watch), () -> subscribe(watch)));
          }
        }
      }
    }
    unplanned.values().forEach(Subscription::close);
  }

  private Subscription subscribe(Watch watch) {
    return hub.subscribe(
        watch.groupId(),
        new Subscription.Start(StreamMessage.NEWEST_TICK, watch.epoch(), true),
        () -> handleFrame(watch));
  }

  private void handleFrame(Watch watch) {
    Subscription subscription = requireNonNull(subscriptions.get(watch));
    boolean hasNewActivation = false;
    for (Epoch epoch : ActivationFrames.readEpochs(subscription)) {
      if (epoch.number() == watch.epoch()) {
        subscription.close();
        subscriptions.remove(watch);
      }
      // The epochs of one tick become known together, so that no replica sees only some of them.
      if (epoch.number() <= latestEpoch
          && getActivationTick(epoch.number()) == Epoch.NOT_ACTIVATED) {
        activationTicks.put(epoch.number(), epoch.activationTick());
        hasNewActivation = true;
      }
    }
    if (hasNewActivation) {
      onActivation.run();
    }
  }
}
