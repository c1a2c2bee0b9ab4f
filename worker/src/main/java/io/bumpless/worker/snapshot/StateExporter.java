package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.protocol.api.StateExport;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves state exports. An export is first written to this worker's disk like any snapshot, so the
 * memory that it retains does not depend on the speed of its reader.
 */
final class StateExporter {
  private static final int MAX_EXPORT_COUNT = 64;

  /** No further export starts while the open ones occupy this much disk space. */
  private static final long MAX_OPEN_BYTES = 8L << 30;

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  private final Environment environment;
  private final ExportSource source;
  private final CheckpointStore store;
  private final Pacer pacer;
  private final Map<Long, Export> exports = new TreeMap<>();

  private final class Export implements ExportSource.Listener {
    final long id;
    final int streamId;
    long stateTick;
    long sizeBytes;
    long crc32c;
    long lastRequestNs;
    @Nullable ReadableSnapshot file;
    @Nullable String failure;

    /** The newest request that waits for the tick and the size. */
    @Nullable Consumer<StateResult> pendingRequest;

    Export(long id, int streamId) {
      this.id = id;
      this.streamId = streamId;
    }

    @Override
    public void handleOpened(long tick, long snapshotBytes) {
      stateTick = tick;
      sizeBytes = snapshotBytes;
      answerIfOpened();
    }

    @Override
    public void handleCompletion(long snapshotCrc32c) {
      crc32c = snapshotCrc32c;
      file = store.findSnapshot(SavedStateId.ofExport(id).createSelector(null));
    }

    @Override
    public void handleFailure(String reason) {
      failure = reason;
      answerIfOpened();
    }

    void answerIfOpened() {
      if (pendingRequest != null && (failure != null || sizeBytes > 0)) {
        pendingRequest.accept(
            failure != null
                ? new StateResult.Refused(failure)
                : new StateResult.Described(
                    new StateExport(
                        id, environment.nodeName(), stateTick, sizeBytes, file != null, crc32c)));
        pendingRequest = null;
      }
    }
  }

  StateExporter(Environment environment, ExportSource source, CheckpointStore store, Pacer pacer) {
    this.environment = environment;
    this.source = source;
    this.store = store;
    this.pacer = pacer;
  }

  void openExport(long exportId, int streamId, Consumer<StateResult> onResult) {
    Export known = exports.get(exportId);
    if (known != null && known.streamId != streamId) {
      onResult.accept(
          new StateResult.Refused(
              "export " + exportId + " holds the state of another component; use a new id"));
      return;
    }
    if (known == null) {
      LongSummaryStatistics openSizes =
          exports.values().stream()
              .filter(open -> open.failure == null)
              .mapToLong(open -> open.sizeBytes)
              .summaryStatistics();
      if (openSizes.getCount() >= MAX_EXPORT_COUNT || openSizes.getSum() >= MAX_OPEN_BYTES) {
        onResult.accept(
            new StateResult.Refused(
                "%d exports of %d bytes in all are open already; an unread one expires after %d minutes"
                    .formatted(
                        openSizes.getCount(), openSizes.getSum(), IDLE_TIMEOUT.toMinutes())));
        return;
      }
      Export export = new Export(exportId, streamId);
      exports.put(exportId, export);
      source.startCopy(streamId, SavedStateId.ofExport(exportId), export);
    }
    describeExport(exportId, onResult);
  }

  void describeExport(long exportId, Consumer<StateResult> onResult) {
    Export export = renewExport(exportId);
    if (export == null) {
      onResult.accept(refuseUnknownExport(exportId));
    } else {
      export.pendingRequest = onResult;
      export.answerIfOpened();
    }
  }

  void readExport(long exportId, long offset, Consumer<StateResult> onResult) {
    Export export = renewExport(exportId);
    ReadableSnapshot file = export == null ? null : export.file;
    if (export == null) {
      onResult.accept(refuseUnknownExport(exportId));
    } else if (file == null) {
      onResult.accept(new StateResult.Refused("export " + exportId + " is not ready"));
    } else {
      pacer.submit(Scheduler.Executor.DISK, () -> readPart(file, offset), onResult);
    }
  }

  StateResult closeExport(long exportId) {
    Export export = exports.remove(exportId);
    if (export != null) {

      store.deleteSavedState(SavedStateId.ofExport(exportId));
      if (export.file != null) {
        environment.scheduler().execute(Scheduler.Executor.DISK, export.file::close, () -> {});
      }
    }
    return new StateResult.Completed(new byte[0]);
  }

  void closeIdleExports(long nowNs) {
    for (long exportId : List.copyOf(exports.keySet())) {
      if (nowNs - requireNonNull(exports.get(exportId)).lastRequestNs > IDLE_TIMEOUT.toNanos()) {
        closeExport(exportId);
      }
    }
  }

  boolean isOpen(SavedStateId id) {
    return exports.containsKey(id.tick()) && id.equals(SavedStateId.ofExport(id.tick()));
  }

  /** Returns an open export, or null. Restarts its idle timeout. */
  private @Nullable Export renewExport(long exportId) {
    Export export = exports.get(exportId);
    if (export != null) {
      export.lastRequestNs = environment.clock().getMonotonicNs();
    }
    return export;
  }

  static StateResult readPart(ReadableSnapshot file, long offset) throws IOException {
    byte[] part = new byte[Math.clamp(file.getSizeBytes() - offset, 0, StateOperation.PART_BYTES)];
    return part.length == 0 || file.read(offset, part, 0, part.length)
        ? new StateResult.Completed(part)
        : new StateResult.Refused("the snapshot is corrupt on disk at offset=" + offset);
  }

  private static StateResult refuseUnknownExport(long exportId) {
    return new StateResult.Refused(
        "there is no export %d; an export ends with a restart, or after %d minutes without a request"
            .formatted(exportId, IDLE_TIMEOUT.toMinutes()));
  }
}
