package io.bumpless.worker.fragment;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.replica.Replica;

/** The region in which a fragment runs. */
public interface FragmentHost {
  WorkerAssignment.RegionPlan getPlan();

  /** Returns true if the replicas only recompute outputs for a consumer, beside the live ones. */
  boolean isTemporary();

  /** Returns false while the region waits for its fragments to finish their ticks. */
  boolean mayStartTick(boolean isUrgent);

  /** Returns true if the fragments were built from a plan that says what {@code epoch} changes. */
  boolean isPlanned(long epoch);

  /** Returns true while {@code fragment} must wait before it repeats a step that has crashed. */
  boolean isRetryDeferred(Fragment fragment);

  void handleTickStart();

  void handleTickEnd();

  /** A fragment has stepped its last tick, so those of the next epoch may start. */
  void handleFragmentEnd();

  /** This machine failed in the step of {@code replica} at {@code tick}. */
  void recordCrash(Replica replica, long tick);
}
