package io.bumpless.model.analysis;

/** A job's input from a producer that has no replica on the job's worker. */
final class RemoteInput {
  final Job receiver;
  final int zoneIndex;

  private final Replicas producer;
  private int arrivedCount;
  private boolean hasLostCopy;
  private boolean isComplete;

  RemoteInput(Replicas producer, Job receiver) {
    this.producer = producer;
    this.receiver = receiver;
    zoneIndex = receiver.worker.zoneIndex;
  }

  void clearCopies() {
    arrivedCount = 0;
    hasLostCopy = false;
    isComplete = false;
  }

  /** Counts copies in order of arrival. Returns true for the one that completes the input. */
  boolean addCopy(boolean mayBeLost) {
    if (isComplete) {
      return false;
    }
    hasLostCopy |= mayBeLost;
    isComplete = producer.areCopiesSufficient(++arrivedCount, hasLostCopy);
    return isComplete;
  }
}
