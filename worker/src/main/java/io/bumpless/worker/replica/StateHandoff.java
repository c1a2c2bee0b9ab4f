package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.Migration;
import io.bumpless.engine.State;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.scheduling.Pacer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a replica's state to its next revision. With an unchanged format that is a reference.
 * Otherwise a background migration follows the running state, and leaves the switch at most the
 * large records that the last steps have written.
 */
public final class StateHandoff {
  private static final long SLICE_BYTES = 2 << 20;

  private static final int MAX_RETRY_COUNT = 2;

  private final State state;
  private final ReplicaRevision successor;
  private final Pacer pacer;
  private final Runnable onPrepared;
  private @Nullable Migration migration;
  private @Nullable String lastError;
  private int retryCount;
  private boolean isAdvancing;
  private boolean hasBeenPrepared;

  StateHandoff(State state, ReplicaRevision successor, Pacer pacer, Runnable onPrepared) {
    this.state = state;
    this.successor = successor;
    this.pacer = pacer;
    this.onPrepared = onPrepared;
    Instance instance = requireNonNull(successor.getInstance());
    migration = instance.needsMigration(state) ? instance.startMigration(state) : null;
    catchUp();
  }

  public ReplicaRevision getSuccessor() {
    return successor;
  }

  /** An error of the JVM is no outcome of the migration, so it must not decide any step. */
  boolean isComplete() {
    return migration == null || (migration.isReady() && migration.getError() == null);
  }

  /** Returns true if it will be complete soon after the last step, whenever that is. */
  boolean isPrepared() {
    return migration == null || (migration.isKeepingUp() && migration.getError() == null);
  }

  /** Returns why the current state cannot be migrated, or null. */
  public @Nullable String getFailure() {
    return migration == null || lastError != null ? lastError : migration.getFailure();
  }

  public WorkerReport.@Nullable Transfer getProgress(int streamId) {
    return migration == null || migration.isKeepingUp()
        ? null
        : new WorkerReport.Transfer(
            streamId, true, migration.getCompletedBytes(), migration.getTotalBytes());
  }

  /** Migrates the writes of the last step, and keeps the background work going. */
  void catchUp() {
    Migration running = migration;
    if (running == null) {
      return;
    }
    running.catchUp();
    if (!isAdvancing && running.getError() != null) {
      handleError(running);
    } else if (!isAdvancing && !running.isReady()) {
      isAdvancing = true;
      pacer.execute(Scheduler.Executor.BULK, () -> running.advance(SLICE_BYTES), this::finishSlice);
    }
  }

  /**
   * Returns the successor's state. After a failed migration it is the old one, on which steps fail.
   */
  State finish() {
    if (migration == null || migration.getFailure() != null) {
      cancel();
      return state;
    }
    State migrated = migration.finish();
    migrated.setHistoryHash(state.getHistoryHash());
    migrated.setPendingOutputs(state.getPendingOutputs());
    migration = null;
    state.close();
    return migrated;
  }

  void cancel() {
    if (migration != null) {
      migration.close();
      migration = null;
    }
  }

  /** Reporting the error rolls the change back. If that is committed, a retry may still succeed. */
  private void handleError(Migration failed) {
    lastError = "migration failed: " + failed.getError();
    if (retryCount < MAX_RETRY_COUNT) {
      retryCount++;
      failed.close();
      migration = requireNonNull(successor.getInstance()).startMigration(state);
      catchUp();
    }
  }

  private void finishSlice() {
    isAdvancing = false;
    // Another thread may be stepping. The end of that tick continues the migration.
    boolean wasPrepared = hasBeenPrepared;
    if (!successor.getReplica().isStepping()) {
      catchUp();
      hasBeenPrepared |= isPrepared();
    }
    if (!isAdvancing || hasBeenPrepared != wasPrepared) {
      onPrepared.run();
    }
  }
}
