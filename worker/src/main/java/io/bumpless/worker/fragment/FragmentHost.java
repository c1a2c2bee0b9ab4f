package io.bumpless.worker.fragment;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.replica.Replica;

/** The region in which a fragment runs. */
public interface FragmentHost {
  WorkerAssignment.RegionPlan getPlan();

  /** Returns true if the replicas only recompute outputs for a consumer, beside the live ones. */
  boolean isTemporary();

  /** Returns false while {@code fragment} must wait for a reconciliation. */
  boolean mayStartTick(Fragment fragment, boolean isUrgent);

  /**
   * Returns true if {@code fragment} was built from a plan that says what {@code epoch} changes.
   */
  boolean isPlanned(Fragment fragment, long epoch);

  /** Returns true while {@code fragment} must wait before it repeats a step that has crashed. */
  boolean isRetryDeferred(Fragment fragment);

  void handleTickEnd(Fragment fragment);

  /** {@code fragment} has stepped its last tick, so those of the next epoch may start. */
  void handleFragmentEnd(Fragment fragment);

  /** Something has changed that the managers wait for. */
  void handleProgress();

  /** This machine failed in the step of {@code replica} at {@code tick}. */
  void recordCrash(Replica replica, long tick);
}
