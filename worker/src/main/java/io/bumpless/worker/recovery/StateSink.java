package io.bumpless.worker.recovery;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.State;
import io.bumpless.engine.StateBuilder;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.transfer.Download;
import io.bumpless.worker.transfer.SnapshotSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds a state from each snapshot of one download. */
public abstract class StateSink implements SnapshotSink {
  private final Scheduler scheduler;
  private final Queue<StateBuilder> builders = new ConcurrentLinkedQueue<>();
  private volatile @Nullable StateBuilder current;
  private volatile @Nullable String error;
  private volatile int errorIndex;
  private @Nullable Download download;

  protected StateSink(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public Scheduler.Executor getExecutor() {
    return Scheduler.Executor.BULK;
  }

  @Override
  public void startSnapshot(TransferMessage.Snapshot snapshot) {
    StateBuilder builder = State.restore(snapshot.sizeBytes());
    builders.add(builder);
    current = builder;
  }

  @Override
  public void writeBlocks(byte[] bytes, int offset, int length) {
    try {
      if (error == null) {
        requireNonNull(current).write(ByteBuffer.wrap(bytes, offset, length));
      }
    } catch (ComponentException e) {
      errorIndex = builders.size() - 1;
      error = e.getMessage();
    }
  }

  public final void startDownload(Function<SnapshotSink, Download> opener) {
    download = opener.apply(this);
  }

  /** Returns the builders of the snapshots so far, in their order. */
  List<StateBuilder> getBuilders() {
    return List.copyOf(builders);
  }

  public int getSnapshotCount() {
    return builders.size();
  }

  /** Returns why a snapshot of the complete download cannot become a state, or null. */
  public @Nullable String findError() {
    return error == null && !builders.stream().allMatch(StateBuilder::isComplete)
        ? "the state is incomplete"
        : error;
  }

  /** Returns the index of the snapshot that {@link #findError} describes. */
  int getInvalidSnapshotIndex() {
    return error != null
        ? errorIndex
        : (int) builders.stream().takeWhile(StateBuilder::isComplete).count();
  }

  /** Returns the state of each snapshot. The caller then owns them. */
  public List<State> finishStates() {
    return builders.stream().map(StateBuilder::finish).toList();
  }

  /** Ends the download, and frees the unfinished states after the writes that are still queued. */
  public void close() {
    requireNonNull(download).close();
    scheduler.execute(getExecutor(), () -> builders.forEach(StateBuilder::close), () -> {});
  }
}
