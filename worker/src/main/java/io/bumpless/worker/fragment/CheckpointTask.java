package io.bumpless.worker.fragment;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;

/**
 * Takes the snapshots of a fragment's replicas after a checkpoint tick. Thousands of them take
 * milliseconds, so it runs in slices while no live step is ready, and must {@link #finish} before
 * the next tick.
 */
final class CheckpointTask implements Runnable {
  private static final int SLICE_REPLICA_COUNT = 64;

  private final ReplicaServices services;
  private final Replica[] replicas;
  private final long tick;
  private final WorkerAssignment.CheckpointSchedule schedule;
  private int nextSlot;

  CheckpointTask(
      ReplicaServices services,
      Replica[] replicas,
      long tick,
      WorkerAssignment.CheckpointSchedule schedule) {
    this.services = services;
    this.replicas = replicas;
    this.tick = tick;
    this.schedule = schedule;
  }

  @Override
  public void run() {
    writeSnapshots(Math.min(replicas.length, nextSlot + SLICE_REPLICA_COUNT));
    if (nextSlot < replicas.length) {
      services.jobs().scheduleBookkeeping(this);
    }
  }

  void finish() {
    writeSnapshots(replicas.length);
  }

  private void writeSnapshots(int endSlot) {
    for (; nextSlot < endSlot; nextSlot++) {
      Replica replica = replicas[nextSlot];
      if (replica.hasStateAfter(tick) && tick > replica.getPlan().cutTick()) {
        services
            .writer()
            .writeScheduled(replica.getPlan(), tick, requireNonNull(replica.getState()), schedule);
      }
    }
  }
}
