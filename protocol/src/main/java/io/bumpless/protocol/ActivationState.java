package io.bumpless.protocol;

import io.bumpless.model.Since;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's epochs, as a function of its seal records so far.
 *
 * @param previous the epoch that runs the ticks before those of {@code newest}
 * @param newest the last epoch with a go, whose activation tick may be ahead
 * @param openAttempt the attempt that the group has joined without knowing its outcome
 * @param noGoCount attempts that have failed since the last go
 * @param earlierEpochs the others of the last few activations. Only the highest epoch of an
 *     activation runs any tick
 */
public record ActivationState(
    Epoch previous,
    Epoch newest,
    @Nullable ActivationAttempt openAttempt,
    int noGoCount,
    @Since(3) List<Epoch> earlierEpochs) {
  public static final ActivationState INITIAL =
      new ActivationState(new Epoch(0, 0), new Epoch(0, 0), null, 0, List.of());

  public ActivationState withAttempt(@Nullable ActivationAttempt attempt, int newNoGoCount) {
    return new ActivationState(previous, newest, attempt, newNoGoCount, earlierEpochs);
  }

  /** Returns all epochs of this state whose number is above {@code number}, ascending. */
  public List<Epoch> listEpochsAfter(long number) {
    return Stream.concat(earlierEpochs.stream(), Stream.of(previous, newest))
        .filter(epoch -> epoch.number() > number)
        .distinct()
        .sorted(Comparator.comparingLong(Epoch::number))
        .toList();
  }
}
