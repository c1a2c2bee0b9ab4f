package io.bumpless.worker.replica;

import io.bumpless.model.ValueKind;
import io.bumpless.stream.Frame;
import java.util.BitSet;
import java.util.List;

/**
 * The next tick of the replicas that one fragment steps together. They share it, so a tick visits
 * only those of them that observe it.
 *
 * <p>The cursor closes when one of them leaves it, and then never advances again.
 */
public final class TickCursor {
  private final List<Replica> replicas;
  private final int regionId;

  private final BitSet observerSlots = new BitSet();
  private long nextTick;
  private long steppedEndTick;
  private boolean isStepping;
  private boolean isLive;
  private boolean isClosed;

  /** Takes over {@code replicas}, each of which must have a state and be at {@code nextTick}. */
  TickCursor(List<Replica> replicas, int regionId, long nextTick, boolean isLive) {
    this.replicas = replicas;
    this.regionId = regionId;

    this.nextTick = nextTick;
    this.isLive = isLive;
    for (int slot = 0; slot < replicas.size(); slot++) {
      replicas.get(slot).position.joinCursor(this, slot);
      replicas.get(slot).observeTicksIfNeeded();
    }
  }

  public void startTick() {
    isStepping = true;
  }

  /** Records that the ticks of {@code outputs} are stepped and published. */
  public void finishTick(Frame outputs) {
    isStepping = false;
    nextTick = outputs.getEndTick();
    steppedEndTick = nextTick;
    for (int slot = findObserver(0); slot >= 0; slot = findObserver(slot + 1)) {
      Replica replica = replicas.get(slot);
      if (isLive && outputs.getKind(slot) != ValueKind.ABSENT) {
        replica.suspicion.recordOutput(outputs.getTick());
      }
      observerSlots.clear(slot);
      replica.handleTickEnd();
    }
  }

  /** Ends a tick whose outputs must not be published, and discards the states. */
  public void abandonTick() {
    isStepping = false;
    replicas.forEach(Replica::abandonTick);
  }

  /** Returns the lowest tick after which a peer waits for a snapshot, or {@link Long#MAX_VALUE}. */
  public long findFirstSnapshotTick() {
    long tick = Long.MAX_VALUE;
    for (int slot = findObserver(0); slot >= 0; slot = findObserver(slot + 1)) {
      tick = Math.min(tick, replicas.get(slot).getSnapshotRequests().getFirstTick());
    }
    return tick;
  }

  /** Makes all replicas live, or lets them catch up. */
  public void setLive(boolean newIsLive) {
    isLive = newIsLive;
    replicas.forEach(
        replica -> replica.setReplicaState(isLive ? ReplicaState.LIVE : ReplicaState.CATCHING_UP));
  }

  public void close() {
    isClosed = true;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Returns true if this cursor stands for its replicas in the progress of their region. */
  boolean isReportingProgress() {
    return isLive && !isClosed && replicas.getFirst().mayReportProgress();
  }

  List<Replica> getReplicas() {
    return replicas;
  }

  int getRegionId() {
    return regionId;
  }

  long getNextTick() {
    return nextTick;
  }

  /** Returns the tick after the last one that was stepped with this cursor, or 0. */
  long getSteppedEndTick() {
    return steppedEndTick;
  }

  boolean isStepping() {
    return isStepping;
  }

  void addObserver(int slot) {
    observerSlots.set(slot);
  }

  private int findObserver(int firstSlot) {
    return observerSlots.nextSetBit(firstSlot);
  }
}
