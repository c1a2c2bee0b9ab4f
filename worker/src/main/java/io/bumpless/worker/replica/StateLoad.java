package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.StateBuilder;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.code.Outcome;
import io.bumpless.worker.snapshot.SnapshotDownload;
import io.bumpless.worker.snapshot.SnapshotFinder;
import io.bumpless.worker.snapshot.SnapshotSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds one state in the background, from a component's initializers or from a snapshot. */
final class StateLoad {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateLoad.class);
  private static final long SLICE_BYTES = 2 << 20;
  private static final long ORIGIN_RETRY_DELAY_NS = 100_000_000;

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

  /**
   * Loads the snapshot of {@code source}. The other {@code hosts} may supply parts of a live one.
   */
  void download(SnapshotFinder.Source source, List<String> hosts, boolean isVoted) {
    download = services.snapshots().getDownloader().start(source, hosts, isVoted, new StateSink());
  }

  /**
   * Builds the state with which a component begins: its saved origin, or else the initial state.
   */
  void initialize(ReplicaRevision revision) {
    ComponentDefinition definition = requireNonNull(revision.getDefinition());
    SavedStateId origin = services.snapshots().getSavedStates().findOrigin(streamId);
    if (origin != null) {
      services
          .codeCache()
          .submit(
              definition,
              code -> new Instance(code, definition).getProfile().stateFormat(),
              outcome -> {
                switch (outcome) {
                  case Outcome.Success<String>(String format) ->
                      downloadOrigin(origin, new OriginSink(revision, format));
                  case Outcome.Failure<String>(String reason) ->
                      continueInitialization(revision, new Outcome.Failure<>(reason));
                }
              });
      return;
    }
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

  private void downloadOrigin(SavedStateId origin, OriginSink sink) {
    services
        .snapshots()
        .getSavedStates()
        .findSource(
            origin,
            result -> {
              if (result.source().isPresent() && !isCancelled) {
                download = services.snapshots().getDownloader().start(result.source().get(), sink);
              } else {
                services.environment().scheduler().schedule(ORIGIN_RETRY_DELAY_NS, this::fail);
              }
            });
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
    if (!isCancelled) {
      listener.handleState(null, Replica.UNKNOWN_TICK);
    }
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

  /**
   * An operator chose the origin, so one that is invalid or has another format fails the change.
   */
  private final class OriginSink extends StateSink {
    private final ReplicaRevision revision;
    private final String expectedFormat;

    OriginSink(ReplicaRevision revision, String expectedFormat) {
      this.revision = revision;
      this.expectedFormat = expectedFormat;
    }

    @Override
    public void handleCompletion(long tick) {
      switch (Outcome.capture(requireNonNull(builder)::finish)) {
        case Outcome.Success<State>(State state) when state.getFormat().equals(expectedFormat) ->
            listener.handleState(state, revision.getActivationTick());
        case Outcome.Success<State>(State state) -> {
          error =
              "it has format \"%s\"; expected \"%s\"".formatted(state.getFormat(), expectedFormat);
          state.close();
          handleFailure();
        }
        case Outcome.Failure<State>(String reason) -> {
          error = reason;
          handleFailure();
        }
      }
    }

    @Override
    public void handleFailure() {
      if (error != null) {
        revision.setFailure("cannot start from the saved state: " + error);
      }
      fail();
    }
  }

  private class StateSink implements SnapshotSink {
    /** Why the image cannot become a state, or null. */
    volatile @Nullable String error;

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
        error = e.getMessage();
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
