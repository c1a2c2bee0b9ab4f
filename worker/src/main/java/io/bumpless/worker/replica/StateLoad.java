package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.StateBuilder;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.code.Outcome;
import io.bumpless.worker.snapshot.SnapshotDownload;
import io.bumpless.worker.snapshot.SnapshotFinder;
import io.bumpless.worker.snapshot.SnapshotSink;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds one state in the background, from a component's initializers or from a snapshot. */
final class StateLoad {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateLoad.class);
  private static final long SLICE_BYTES = 2 << 20;

  /** Receives the state, or null if the load failed, and the tick of its next step. */
  @FunctionalInterface
  interface Listener {
    void handleState(@Nullable State state, long nextTick);
  }

  private final int streamId;
  private final ReplicaServices services;
  private final Listener listener;
  private volatile @Nullable StateBuilder builder;
  private @Nullable SnapshotDownload download;
  private boolean isCancelled;

  StateLoad(int streamId, ReplicaServices services, Listener listener) {
    this.streamId = streamId;
    this.services = services;
    this.listener = listener;
  }

  void download(SnapshotFinder.Source source) {
    download = services.snapshots().getDownloader().start(source, new StateSink());
  }

  void initialize(ReplicaRevision revision) {
    ComponentDefinition definition = requireNonNull(revision.getDefinition());
    services
        .codeCache()
        .submit(
            definition,
            code -> new Instance(code, definition).createState(),
            outcome -> continueInitialization(revision, outcome));
  }

  WorkerReport.@Nullable Transfer getProgress() {
    StateBuilder started = builder;
    return started == null
        ? null
        : new WorkerReport.Transfer(
            streamId, false, started.getCompletedBytes(), started.getTotalBytes());
  }

  void cancel() {
    isCancelled = true;
    if (download != null) {
      download.close();
      closeBuilderAfterWrites();
    }
  }

  private void continueInitialization(ReplicaRevision revision, Outcome<StateBuilder> outcome) {
    if (outcome instanceof Outcome.Success<StateBuilder>(StateBuilder advanced)) {
      builder = advanced;
    }
    if (isCancelled) {
      closeBuilderAfterWrites();
      return;
    }
    switch (outcome) {
      case Outcome.Success<StateBuilder>(var complete) when complete.isComplete() ->
          listener.handleState(complete.finish(), revision.getActivationTick());
      case Outcome.Success<StateBuilder>(var partial) ->
          services
              .pacer()
              .submit(
                  Scheduler.Lane.BULK,
                  () -> Outcome.capture(() -> advanceBuilder(partial)),
                  next -> continueInitialization(revision, next));
      case Outcome.Failure<StateBuilder>(String reason) -> {
        revision.setFailure(reason);
        fail();
      }
    }
  }

  private static StateBuilder advanceBuilder(StateBuilder partial) {
    partial.advance(SLICE_BYTES);
    return partial;
  }

  private void fail() {
    closeBuilderAfterWrites();
    listener.handleState(null, Replica.UNKNOWN_TICK);
  }

  private void closeBuilderAfterWrites() {
    services
        .environment()
        .scheduler()
        .execute(
            Scheduler.Lane.BULK,
            () -> Optional.ofNullable(builder).ifPresent(StateBuilder::close),
            () -> {});
  }

  private final class StateSink implements SnapshotSink {
    @Override
    public Scheduler.Lane getLane() {
      return Scheduler.Lane.BULK;
    }

    @Override
    public void open(long tick, long sizeBytes) {
      builder = State.restore(sizeBytes);
    }

    @Override
    public boolean write(byte[] bytes) {
      try {
        requireNonNull(builder).write(ByteBuffer.wrap(bytes));
        return true;
      } catch (ComponentException e) {
        LOGGER.error("Cannot restore the state of streamId={}: {}", streamId, e.getMessage());
        return false;
      }
    }

    @Override
    public void handleCompletion(long tick) {
      listener.handleState(requireNonNull(builder).finish(), tick + 1);
    }

    @Override
    public void handleFailure() {
      fail();
    }
  }
}
