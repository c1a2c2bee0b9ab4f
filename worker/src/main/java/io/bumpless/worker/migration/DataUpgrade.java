package io.bumpless.worker.migration;

import io.bumpless.protocol.FormatVersions;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.storage.AssignmentStore;
import io.bumpless.worker.snapshot.CheckpointStore;
import java.io.IOException;
import java.util.List;

/**
 * Converts the data directory of an earlier release, once. It waits for the first assignment,
 * because the managers may refuse the upgrade, and the earlier release then needs its files.
 */
public final class DataUpgrade {
  private static final List<String> OBSOLETE_PREFIXES =
      List.of("recorded-outputs-", "spilled-outputs-");

  private final Environment environment;
  private final CheckpointStore store;
  private boolean isPending;

  public DataUpgrade(Environment environment, CheckpointStore store) {
    this.environment = environment;
    this.store = store;
  }

  /** Blocks on storage. */
  public void detectEarlierRelease() throws IOException {
    isPending =
        AssignmentStore.readOutdated(environment.storage(), FormatVersions.ASSIGNMENT - 1)
            .isPresent();
  }

  /**
   * Revokes the snapshots after the cut, which lack the history hash that this release computes for
   * their ticks.
   */
  public void convertFiles(WorkerAssignment assignment) {
    if (!isPending) {
      return;
    }
    isPending = false;
    for (WorkerAssignment.RegionPlan region : assignment.regions()) {
      for (WorkerAssignment.ComponentPlan plan : region.components()) {
        if (plan.cutTick() == 0 || store.getTicks(plan.streamId()).contains(plan.cutTick())) {
          store.revokeRange(plan.streamId(), plan.cutTick() + 1, Long.MAX_VALUE);
        }
      }
    }
    environment.scheduler().execute(Scheduler.Executor.DISK, this::deleteObsoleteFiles, () -> {});
  }

  private void deleteObsoleteFiles() throws IOException {
    Storage storage = environment.storage();
    for (String prefix : OBSOLETE_PREFIXES) {
      for (String name : storage.list(prefix)) {
        storage.delete(name);
      }
    }
  }
}
