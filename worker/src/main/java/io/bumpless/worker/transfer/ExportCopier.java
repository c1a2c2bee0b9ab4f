package io.bumpless.worker.transfer;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.snapshot.CheckpointFile;
import io.bumpless.worker.snapshot.CheckpointStore;
import io.bumpless.worker.snapshot.ExportSource;
import io.bumpless.worker.snapshot.WriteThrottle;
import java.io.IOException;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Copies a running state to this worker's disk for an export. The copy counts only if a quorum of
 * replicas, which may include this worker's, has its digest.
 */
public final class ExportCopier implements ExportSource {
  /** The time for a request to reach every replica before that steps the common tick. */
  private static final long LEAD_US = 150_000;

  private static final int MAX_ATTEMPT_COUNT = 3;

  private final Environment environment;
  private final LiveStates liveStates;
  private final IntFunction<@Nullable StreamRoute> routes;
  private final Supplier<Timing> timing;
  private final CheckpointStore store;
  private final SnapshotClient client;

  /** {@code routes} returns null for a component of which this worker has no replica. */
  public ExportCopier(
      Environment environment,
      LiveStates liveStates,
      IntFunction<@Nullable StreamRoute> routes,
      Supplier<Timing> timing,
      CheckpointStore store,
      SnapshotClient client) {
    this.environment = environment;
    this.liveStates = liveStates;
    this.routes = routes;
    this.timing = timing;
    this.store = store;
    this.client = client;
  }

  @Override
  public void startCopy(int streamId, SavedStateId id, Listener listener) {
    new Copy(streamId, id, listener).startAttempt();
  }

  private final class Copy implements SnapshotSink {
    private final int streamId;
    private final SavedStateId id;
    private final Listener listener;
    private final CheckpointFile.Writer file = new CheckpointFile.Writer(environment);
    private final WriteThrottle throttle =
        new WriteThrottle(environment, WriteThrottle.BACKGROUND_BYTES_PER_SECOND);
    private final CRC32C checksum = new CRC32C();
    private @Nullable Download download;
    private long previousNextTick;
    private int attemptCount;
    private boolean isOpened;

    Copy(int streamId, SavedStateId id, Listener listener) {
      this.streamId = streamId;
      this.id = id;
      this.listener = listener;
    }

    void startAttempt() {
      StreamRoute route = routes.apply(streamId);
      long nextTick = route == null ? 0 : liveStates.getNextTick(streamId, route.generation());
      if (route == null || nextTick == 0) {
        listener.handleFailure("the replica has no state at present");
        return;
      }
      attemptCount++;
      // Stalled replicas would not reach a later tick.
      long leadTicks =
          nextTick == previousNextTick
              ? 0
              : timing.get().countTicks(LEAD_US * attemptCount * attemptCount);
      previousNextTick = nextTick;
      download = client.downloadFromAllReplicas(route, streamId, nextTick - 1 + leadTicks, this);
    }

    @Override
    public Scheduler.Executor getExecutor() {
      return Scheduler.Executor.DISK;
    }

    @Override
    public void handleOpened() {
      isOpened = true;
      TransferMessage.Snapshot snapshot = requireNonNull(download).getSnapshots().getFirst();
      listener.handleOpened(snapshot.tick(), snapshot.sizeBytes());
    }

    @Override
    public void startSnapshot(TransferMessage.Snapshot snapshot) {
      file.startSnapshot(id.streamId(), id.tick());
    }

    @Override
    public void writeBlocks(byte[] bytes, int offset, int length) throws IOException {
      checksum.update(bytes, offset, length);
      file.writeBlocks(bytes, offset, length);
    }

    @Override
    public void paceWrite(int writtenBytes, Runnable release) {
      throttle.paceWrite(writtenBytes, release);
    }

    @Override
    public void handleCompletion() {
      environment
          .scheduler()
          .submit(
              getExecutor(),
              file::finish,
              index -> {
                store.addFile(index);
                listener.handleCompletion(checksum.getValue());
              });
    }

    @Override
    public void handleFailure() {
      if (!isOpened && attemptCount < MAX_ATTEMPT_COUNT) {
        startAttempt();
      } else {
        environment.scheduler().execute(getExecutor(), file::discard, () -> {});
        listener.handleFailure(
            "no quorum of replicas has confirmed the state; repeat the export once they have recovered");
      }
    }
  }
}
