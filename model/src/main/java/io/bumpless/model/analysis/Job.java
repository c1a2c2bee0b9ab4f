package io.bumpless.model.analysis;

import org.jspecify.annotations.Nullable;

/** One replica's step at the analyzed tick. Times count from the start of that tick. */
final class Job {
  final Replicas replicas;
  final WorkerDemand worker;
  final long costUs;

  /**
   * By this time, all that the step and its local predecessors need from other nodes has arrived.
   */
  long releaseUs;

  /** By this time, the output has been sent. */
  long finishUs;

  int pendingInputCount;

  /** The producer that determines {@link #releaseUs}; null for a substation. */
  @Nullable Job criticalInput;

  Job(Replicas replicas, WorkerDemand worker, long costUs) {
    this.replicas = replicas;
    this.worker = worker;
    this.costUs = costUs;
  }

  /** Records the bound of one input, and returns true if it was the last. */
  boolean addInput(long arrivalUs, @Nullable Job producer) {
    if (arrivalUs >= releaseUs) {
      releaseUs = arrivalUs;
      criticalInput = producer;
    }
    return --pendingInputCount == 0;
  }
}
