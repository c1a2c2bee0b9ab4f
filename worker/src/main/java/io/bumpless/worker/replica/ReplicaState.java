package io.bumpless.worker.replica;

/**
 * Where a replica is in its life. Only one that is catching up or live has a state, steps, and
 * serves its peers.
 */
public enum ReplicaState {
  /** It has no state, and no way to get one has been chosen. */
  EMPTY,

  /** Its state is being copied or built. Its inputs are buffered from the tick after that state. */
  LOADING,

  /** It steps old ticks in the time that live replicas leave. */
  CATCHING_UP,

  /** It steps each tick as its inputs arrive. */
  LIVE,

  /** Its state was wrong, and is gone together with its outputs. */
  DIVERGED,

  /** Its component was removed, or is no longer assigned to this worker. */
  RETIRED;

  boolean canBecome(ReplicaState next) {
    return switch (next) {
      case EMPTY, RETIRED -> true;
      case LOADING -> needsState();
      case CATCHING_UP, LIVE -> this == LOADING || isRunning();
      case DIVERGED -> isRunning();
    };
  }

  /** Returns true if a recovery must start. */
  public boolean needsState() {
    return this == EMPTY || this == DIVERGED;
  }

  public boolean isRunning() {
    return this == CATCHING_UP || this == LIVE;
  }
}
