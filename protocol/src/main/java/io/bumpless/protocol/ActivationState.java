package io.bumpless.protocol;

import org.jspecify.annotations.Nullable;

/**
 * A group's epochs, as a function of its seal records so far.
 *
 * @param previous the epoch before {@code newest}
 * @param newest the last epoch with a go, whose activation tick may be ahead
 * @param openAttempt the attempt that the group has joined without knowing its outcome
 * @param noGoCount attempts that have failed since the last go
 */
public record ActivationState(
    Epoch previous, Epoch newest, @Nullable ActivationAttempt openAttempt, int noGoCount) {
  public static final ActivationState INITIAL =
      new ActivationState(new Epoch(0, 0), new Epoch(0, 0), null, 0);
}
