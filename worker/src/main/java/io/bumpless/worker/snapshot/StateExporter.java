package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.protocol.api.StateExport;
import io.bumpless.runtime.Environment;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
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
  private final IntFunction<@Nullable SnapshotImage> currentImages;
  private final CheckpointStore store;
  private final CheckpointWriter writer;
  private final Pacer pacer;
  private final Map<Long, Export> exports = new TreeMap<>();

  private static final class Export {
    final long stateTick;
    final ChecksummedImage source;
    @Nullable SnapshotImage file;
    long lastRequestNs;

    Export(long stateTick, ChecksummedImage source) {
      this.stateTick = stateTick;
      this.source = source;
    }
  }

  StateExporter(
      Environment environment,
      IntFunction<@Nullable SnapshotImage> currentImages,
      CheckpointStore store,
      CheckpointWriter writer,
      Pacer pacer) {
    this.environment = environment;
    this.currentImages = currentImages;
    this.store = store;
    this.writer = writer;
    this.pacer = pacer;
  }

  StateResult openExport(long exportId, int streamId) {
    if (!exports.containsKey(exportId)) {
      long openBytes =
          exports.values().stream().mapToLong(open -> open.source.getSizeBytes()).sum();
      if (exports.size() >= MAX_EXPORT_COUNT || openBytes >= MAX_OPEN_BYTES) {
        return new StateResult.Refused(
            "%d exports of %d bytes in all are open already; an unread one expires after %d minutes"
                .formatted(exports.size(), openBytes, IDLE_TIMEOUT.toMinutes()));
      }
      SnapshotImage image = currentImages.apply(streamId);
      if (image == null) {
        return new StateResult.Refused("the replica has no state at present");
      }
      ChecksummedImage source = new ChecksummedImage(SavedStateId.ofExport(exportId), image);
      exports.put(exportId, new Export(image.getTick(), source));
      writer.write(source);
    }
    return describeExport(exportId);
  }

  StateResult describeExport(long exportId) {
    Export export = renewExport(exportId);
    if (export == null) {
      return refuseUnknownExport(exportId);
    }
    boolean isReady = export.file != null;
    return new StateResult.Described(
        new StateExport(
            exportId,
            environment.nodeName(),
            export.stateTick,
            export.source.getSizeBytes(),
            isReady,
            isReady ? export.source.getCrc32c() : 0));
  }

  void readExport(long exportId, long offset, Consumer<StateResult> onResult) {
    Export export = renewExport(exportId);
    SnapshotImage file = export == null ? null : export.file;
    if (export == null) {
      onResult.accept(refuseUnknownExport(exportId));
    } else if (file == null) {
      onResult.accept(new StateResult.Refused("export " + exportId + " is not ready"));
    } else {
      pacer.submit(file.getLane(), () -> readPart(file, offset), onResult);
    }
  }

  StateResult closeExport(long exportId) {
    Export export = exports.remove(exportId);
    if (export != null) {
      writer.removePendingImage(export.source);
      store.deleteSavedState(SavedStateId.ofExport(exportId));
      if (export.file != null) {
        environment.scheduler().execute(export.file.getLane(), export.file::close, () -> {});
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

  /** Returns an open export, or null. Restarts its idle timeout, and finds its finished file. */
  private @Nullable Export renewExport(long exportId) {
    Export export = exports.get(exportId);
    if (export != null) {
      export.lastRequestNs = environment.clock().getMonotonicNs();
      if (export.file == null) {
        export.file = store.findImage(SavedStateId.ofExport(exportId).createSelector(null));
      }
    }
    return export;
  }

  static StateResult readPart(SnapshotImage file, long offset) throws IOException {
    byte[] part = new byte[Math.clamp(file.getSizeBytes() - offset, 0, StateOperation.PART_BYTES)];
    return part.length == 0 || file.read(offset, part, 0, part.length)
        ? new StateResult.Completed(part)
        : new StateResult.Refused("the image is corrupt on disk at offset=" + offset);
  }

  private static StateResult refuseUnknownExport(long exportId) {
    return new StateResult.Refused(
        "there is no export %d; an export ends with a restart, or after %d minutes without a request"
            .formatted(exportId, IDLE_TIMEOUT.toMinutes()));
  }
}
