package io.bumpless.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The history hashes that have led to one replica's state, each cut to its low 32 bits.
 *
 * @param steps ascending; they tell the hash after each tick from the first of them until {@code
 *     lastListedTick}
 * @param lastStep the newest step up to {@code lastTick}, or null if the replica has no state
 * @param lastTick the last tick that the replica has stepped, or that was requested
 */
public record ReplicaHistory(
    int streamId, List<Step> steps, long lastListedTick, @Nullable Step lastStep, long lastTick) {
  /**
   * A tick that has extended the history, or after which the state was loaded.
   *
   * @param inputHashes the history hash of each input that it read; empty for a loaded state
   */
  public record Step(long tick, int hash, List<Integer> inputHashes) {}

  /** Returns the newest step up to {@code tick}, or null if that is unknown. */
  public @Nullable Step findStep(long tick) {
    if (tick > lastTick) {
      return null;
    }
    if (lastStep != null && lastStep.tick() <= tick) {
      return lastStep;
    }
    return tick > lastListedTick
        ? null
        : steps.reversed().stream().filter(step -> step.tick() <= tick).findFirst().orElse(null);
  }
}
