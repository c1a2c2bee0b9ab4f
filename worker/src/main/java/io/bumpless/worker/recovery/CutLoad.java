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

  /** A plan may name a newer image by the end of the load. */
  private final Map<Replica, TransferMessage.Selector> imagesByReplica = new LinkedHashMap<>();

  /** Each replica must be {@link #isLoadable}. */
  CutLoad(ReplicaServices services, List<Replica> replicas, Consumer<Boolean> onEnd) {
    super(services, replicas, Scheduler.Lane.RESTORE_FILL, onEnd);
    for (Replica replica : replicas) {
      replica.startLoading(replica.getReplayTick());
      TransferMessage.Selector image = replica.getPlan().baseImage();
      if (image == null) {
        createInitialState(replica);

      } else {
        imagesByReplica.put(replica, image);
      }
    }
    if (!imagesByReplica.isEmpty()) {
      services.countPath(RecoveryPath.LOADED_FROM_CUT);
      readImages();
    }
  }

  /**
   * Returns true if this worker has what the load needs. It copies a missing snapshot to its disk
   * meanwhile.
   */
  static boolean isLoadable(ReplicaServices services, Replica replica) {
    TransferMessage.Selector image = replica.getPlan().baseImage();
    ReplicaRevision first = replica.getRevisions().getByEpoch(0);
    if (image == null) {
      return first.getFailure() == null || first.getPlaceholder() != null;
    }
    // An image needs no code, and the version that replaces unloadable code needs the state.
    return Objects.equals(first.getFailure(), first.getLoadFailure())
        && services.store().findImage(image) != null;
  }

  /** An operator chose a saved state, so an invalid one fails the change. */
  @Override
  void handleInvalidImage(Replica target, String reason) {
    if (target.getPlan().startsFromSavedState()) {
      target
          .getRevisions()
          .getByEpoch(0)
          .setFailure("cannot start from the saved state: " + reason);
    } else {
      super.handleInvalidImage(target, reason);
    }
  }

  @Override
  void continueSnapshots(Replica replica, State state) {
    TransferMessage.Selector image = imagesByReplica.get(replica);
    boolean isTemporary = replica.getStatistics() == null;
    if (image != null && !isTemporary) {
      services.writer().continueFromStored(replica.getPlan(), image, state);
    }
  }

  private void readImages() {
    List<TransferMessage.Selector> selectors = List.copyOf(imagesByReplica.values());
    startDownload(
        List.copyOf(imagesByReplica.keySet()),
        sink ->
            services
                .imageClient()
                .downloadStored(services.environment().nodeName(), selectors, sink));
  }

  private void createInitialState(Replica replica) {
    Instance placeholder = replica.getRevisions().getByEpoch(0).getPlaceholder();
    if (placeholder != null) {
      services
          .environment()
          .scheduler()
          .submit(
              Scheduler.Lane.COMPUTE,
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
                      ? Scheduler.Lane.BULK
                      : Scheduler.Lane.RESTORE_FILL,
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
