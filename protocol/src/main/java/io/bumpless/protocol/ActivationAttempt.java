package io.bumpless.protocol;

import io.bumpless.model.Since;
import java.util.List;

/**
 * One attempt to switch the groups of {@code scopeGroupIds} to an epoch at its activation tick.
 *
 * @param earlierEpochs the numbers of lower epochs that activate at the same tick, ascending
 * @param isGo true if the scope has no other group, so that this attempt is also its own go
 */
public record ActivationAttempt(
    Epoch epoch,
    int decidingGroupId,
    int[] scopeGroupIds,
    @Since(3) List<Long> earlierEpochs,
    @Since(3) boolean isGo) {

  /** The deciding group's go or no-go for the attempt that proposed {@code epoch}. */
  public record Outcome(Epoch epoch, boolean isGo) {}
}
