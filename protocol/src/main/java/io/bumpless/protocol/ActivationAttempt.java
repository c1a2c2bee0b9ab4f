package io.bumpless.protocol;

/** One attempt to switch the groups of {@code scopeGroupIds} to an epoch at its activation tick. */
public record ActivationAttempt(Epoch epoch, int decidingGroupId, int[] scopeGroupIds) {

  /** The deciding group's go or no-go for the attempt that proposed {@code epoch}. */
  public record Outcome(Epoch epoch, boolean isGo) {}
}
