package io.bumpless.worker.recovery;

import io.bumpless.engine.State;
import io.bumpless.engine.StateBuilder;
import io.bumpless.protocol.WorkerReport;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaServices;
import io.bumpless.worker.replica.ReplicaState;
import io.bumpless.worker.transfer.Download;
import io.bumpless.worker.transfer.SnapshotSink;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One way to get the states of a group of replicas. They are installed together, so that their
 * fragments need not split.
 */
abstract class StateLoad {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateLoad.class);
  private static final long MIN_LOGGED_BYTES = 64 << 20;

  final ReplicaServices services;
  final List<Replica> replicas;

  private final Scheduler.Executor executor;
  private final Consumer<Boolean> onEnd;
  private final Map<Replica, State> states = new LinkedHashMap<>();
  private final List<Sink> sinks = new ArrayList<>();
  private final long startNs;
  private boolean isEnded;

  /**
   * Downloads fill the states on {@code executor}. {@code onEnd} learns whether the states were
   * installed.
   */
  StateLoad(
      ReplicaServices services,
      List<Replica> replicas,
      Scheduler.Executor executor,
      Consumer<Boolean> onEnd) {
    this.services = services;
    this.replicas = replicas;
    this.executor = executor;
    this.onEnd = onEnd;
    startNs = services.environment().clock().getMonotonicNs();
  }

  /** Stops, and leaves the replicas that have begun to load without a state. */
  void cancel() {
    if (isEnded) {
      return;
    }
    isEnded = true;
    sinks.forEach(Sink::close);
    states.values().forEach(State::close);
    for (Replica replica : replicas) {
      if (replica.getReplicaState() == ReplicaState.LOADING) {
        replica.discardState(ReplicaState.EMPTY);
      }
    }
    onEnd.accept(false);
  }

  void collectProgress(List<WorkerReport.Transfer> transfers) {
    for (Sink sink : sinks) {
      List<StateBuilder> builders = sink.getBuilders();
      for (int index = 0; index < Math.min(builders.size(), sink.targets.size()); index++) {
        StateBuilder builder = builders.get(index);
        transfers.add(
            new WorkerReport.Transfer(
                sink.targets.get(index).getStreamId(),
                false,
                builder.getCompletedBytes(),
                builder.getTotalBytes()));
      }
    }
  }

  final boolean isEnded() {
    return isEnded;
  }

  /** Downloads one snapshot for each of {@code targets}. */
  final void startDownload(List<Replica> targets, Function<SnapshotSink, Download> opener) {
    Sink sink = new Sink(targets);
    sinks.add(sink);
    sink.startDownload(opener);
  }

  /** Runs when the sources of a download have opened its snapshots. */
  void handleOpened() {}

  /** Lets the snapshots of {@code state}, which is about to be installed, be incremental. */
  abstract void continueSnapshots(Replica replica, State state);

  /** Runs when the snapshot of {@code target} has the right digest, but cannot become a state. */
  void handleInvalidSnapshot(Replica target, String reason) {
    LOGGER.error("Cannot restore the state of streamId={}: {}", target.getStreamId(), reason);
  }

  /** Takes over {@code state}, and installs all states once it is the last. */
  void addState(Replica replica, State state) {
    if (isEnded) {
      state.close();
      return;
    }
    states.put(replica, state);
    if (states.size() == replicas.size()) {
      isEnded = true;
      logLargeLoad();
      states.forEach(this::continueSnapshots);
      states.forEach(Replica::installState);
      onEnd.accept(true);
    }
  }

  private void logLargeLoad() {
    long sizeBytes = states.values().stream().mapToLong(State::getSizeBytes).sum();
    if (sizeBytes >= MIN_LOGGED_BYTES) {
      LOGGER.info(
          "{} has loaded {} MiB of state in {} ms",
          getClass().getSimpleName(),
          sizeBytes >> 20,
          (services.environment().clock().getMonotonicNs() - startNs) / 1_000_000);
    }
  }

  private final class Sink extends StateSink {
    final List<Replica> targets;

    Sink(List<Replica> targets) {
      super(services.environment().scheduler());
      this.targets = targets;
    }

    @Override
    public Scheduler.Executor getExecutor() {
      return executor;
    }

    @Override
    public void handleOpened() {
      StateLoad.this.handleOpened();
    }

    @Override
    public void handleCompletion() {
      String error = findError();
      if (getSnapshotCount() != targets.size()) {
        cancel();
      } else if (error != null) {
        handleInvalidSnapshot(targets.get(getInvalidSnapshotIndex()), error);
        cancel();
      } else {
        List<State> finished = finishStates();
        for (int index = 0; index < finished.size(); index++) {
          addState(targets.get(index), finished.get(index));
        }
      }
    }

    @Override
    public void handleFailure() {
      cancel();
    }
  }
}
