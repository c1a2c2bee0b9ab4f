package io.bumpless.worker.replica;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerAssignment;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/**
 * The activation ticks that this worker knows, from its assignment or from the entries it receives.
 */
final class EpochTable {
  private final Long2LongHashMap activationTicks = new Long2LongHashMap(Epoch.NOT_ACTIVATED);
  private long latestEpoch;
  private long newestActivatedEpoch;
  private int[] uncutStreamIds = {};
  private int rateHz;

  int getRateHz() {
    return rateHz;
  }

  /** Returns the activation tick of {@code epoch}, or {@link Epoch#NOT_ACTIVATED}. */
  long getActivationTick(long epoch) {
    return activationTicks.get(epoch);
  }

  /** Returns true if the assignment says what {@code epoch} changes on this worker. */
  boolean isPlanned(long epoch) {
    return epoch <= latestEpoch;
  }

  /** Returns true if entries have shown an epoch that the assignment does not cover. */
  boolean isOutdated() {
    return newestActivatedEpoch > latestEpoch;
  }

  /** Returns true if the assignment knows of no cut since the creation of that component. */
  boolean isUncut(int streamId) {
    return Arrays.binarySearch(uncutStreamIds, streamId) >= 0;
  }

  /** Returns true if the activation was not known yet. */
  boolean addActivation(long epoch, long activationTick) {
    if (activationTick == Epoch.NOT_ACTIVATED) {
      return false;
    }
    newestActivatedEpoch = Math.max(newestActivatedEpoch, epoch);
    return activationTicks.put(epoch, activationTick) == Epoch.NOT_ACTIVATED;
  }

  void applyAssignment(WorkerAssignment assignment) {
    Long2LongHashMap known = new Long2LongHashMap(activationTicks);
    activationTicks.clear();
    latestEpoch = assignment.latestEpoch();
    rateHz = assignment.timing().rateHz();
    uncutStreamIds = assignment.uncutStreamIds();
    known.forEachLong(
        (epoch, tick) -> addActivation(epoch, epoch >= latestEpoch ? tick : Epoch.NOT_ACTIVATED));
    for (Epoch epoch : assignment.epochs()) {
      addActivation(epoch.number(), Math.min(epoch.activationTick(), known.get(epoch.number())));
    }
  }
}
