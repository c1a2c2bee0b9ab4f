package io.bumpless.worker.recovery;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.StateBuilder;
import io.bumpless.engine.loader.ClassScope;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Timing;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.code.Outcome;
import io.bumpless.worker.replica.RecoveryPath;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Loads the states that the managers' log names: each one's snapshot at the cut, its saved origin,
 * or its initial state.
 */
final class CutLoad extends StateLoad {

  private static final long SLICE_BYTES = 2 << 20;

  /** A plan may name a newer snapshot by the end of the load. */
  private final Map<Replica, TransferMessage.Selector> snapshotsByReplica = new LinkedHashMap<>();

  /** Each replica must be {@link #isLoadable}. */
  CutLoad(ReplicaServices services, List<Replica> replicas, Consumer<Boolean> onEnd) {
    super(services, replicas, Scheduler.Executor.RESTORE_FILL, onEnd);
    for (Replica replica : replicas) {
      replica.startLoading(replica.getReplayTick());
      TransferMessage.Selector snapshot = replica.getPlan().baseSnapshot();
      if (snapshot == null) {
        createInitialState(replica);

      } else {
        snapshotsByReplica.put(replica, snapshot);
      }
    }
    if (!snapshotsByReplica.isEmpty()) {
      services.countPath(RecoveryPath.LOADED_FROM_CUT);
      readSnapshots();
    }
  }

  /**
   * Returns true if this worker has what the load needs. It copies a missing snapshot to its disk
   * meanwhile.
   */
  static boolean isLoadable(ReplicaServices services, Replica replica) {
    TransferMessage.Selector snapshot = replica.getPlan().baseSnapshot();
    ReplicaRevision first = replica.getRevisions().getByEpoch(0);
    if (snapshot == null) {
      return first.getFailure() == null || first.getPlaceholder() != null;
    }
    // A snapshot needs no code, and the version that replaces unloadable code needs the state.
    return Objects.equals(first.getFailure(), first.getLoadFailure())
        && services.store().findSnapshot(snapshot) != null;
  }

  /** An operator chose a saved state, so an invalid one fails the change. */
  @Override
  void handleInvalidSnapshot(Replica target, String reason) {
    if (target.getPlan().startsFromSavedState()) {
      target
          .getRevisions()
          .getByEpoch(0)
          .setFailure("cannot start from the saved state: " + reason);
    } else {
      super.handleInvalidSnapshot(target, reason);
    }
  }

  @Override
  void continueSnapshots(Replica replica, State state) {
    TransferMessage.Selector snapshot = snapshotsByReplica.get(replica);
    boolean isTemporary = replica.getStatistics() == null;
    if (snapshot != null && !isTemporary) {
      services.writer().continueFromStored(replica.getPlan(), snapshot, state);
    }
  }

  private void readSnapshots() {
    List<TransferMessage.Selector> selectors = List.copyOf(snapshotsByReplica.values());
    startDownload(
        List.copyOf(snapshotsByReplica.keySet()),
        sink ->
            services
                .snapshotClient()
                .downloadStored(services.environment().nodeName(), selectors, sink));
  }

  private void createInitialState(Replica replica) {
    Instance placeholder = replica.getRevisions().getByEpoch(0).getPlaceholder();
    if (placeholder != null) {
      services
          .environment()
          .scheduler()
          .submit(
              Scheduler.Executor.COMPUTE,
              () -> Outcome.capture(placeholder::createState),
              outcome -> continueInitialization(replica, outcome));
      return;
    }
    ComponentDefinition definition =
        requireNonNull(replica.getRevisions().getByEpoch(0).getDefinition());
    Timing timing = services.epochs().getTiming();
    services
        .codeCache()
        .submit(
            definition,
            code -> new Instance(code, definition, timing, ClassScope.THREAD).createState(),
            outcome -> continueInitialization(replica, outcome));
  }

  private void continueInitialization(Replica replica, Outcome<StateBuilder> outcome) {
    switch (outcome) {
      case Outcome.Success<StateBuilder>(var builder) when isEnded() -> builder.close();
      case Outcome.Success<StateBuilder>(var builder) when builder.isComplete() ->
          addState(replica, builder.finish());
      case Outcome.Success<StateBuilder>(var builder) ->
          services
              .pacer()
              .submit(
                  replica.getNextTick() == Replica.UNKNOWN_TICK
                      ? Scheduler.Executor.BULK
                      : Scheduler.Executor.RESTORE_FILL,
                  () -> advanceBuilder(builder),
                  next -> continueInitialization(replica, next));
      case Outcome.Failure<StateBuilder>(String reason) -> {
        replica.getRevisions().getByEpoch(0).setFailure(reason);
        cancel();
      }
    }
  }

  private static Outcome<StateBuilder> advanceBuilder(StateBuilder builder) {
    Outcome<StateBuilder> outcome =
        Outcome.capture(
            () -> {
              builder.advance(SLICE_BYTES);
              return builder;
            });
    if (outcome instanceof Outcome.Failure) {
      builder.close();
    }
    return outcome;
  }
}
