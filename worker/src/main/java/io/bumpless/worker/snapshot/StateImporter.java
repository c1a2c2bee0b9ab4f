package io.bumpless.worker.snapshot;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.SavedStateId;
import io.bumpless.protocol.StateOperation;
import io.bumpless.protocol.StateResult;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes uploaded snapshots to disk. One enters the store only if its checksum matches. */
final class StateImporter {
  private static final StateResult WRITTEN = new StateResult.Completed(new byte[0]);

  private final Environment environment;
  private final CheckpointStore store;
  private final SavedStateStore savedStates;
  private final Pacer pacer;
  private final Map<SavedStateId, Upload> uploads = new LinkedHashMap<>();

  StateImporter(
      Environment environment, CheckpointStore store, SavedStateStore savedStates, Pacer pacer) {
    this.environment = environment;
    this.store = store;
    this.savedStates = savedStates;
    this.pacer = pacer;
  }

  /** Gives no result until the assignment lists the import; the manager repeats the request. */
  void writeImport(StateOperation.WriteImport part, Consumer<StateResult> onResult) {
    if (store.contains(part.id())) {
      onResult.accept(WRITTEN);
    } else if (savedStates.isAssigned(part.id())) {
      Upload upload = uploads.computeIfAbsent(part.id(), _ -> new Upload(environment));
      pacer.submit(
          Scheduler.Executor.DISK,
          () -> upload.writePart(part),
          result -> {
            CheckpointFile.Index index = upload.index;
            if (index != null && uploads.remove(part.id(), upload)) {
              store.addFile(index);
            }
            onResult.accept(result);
          });
    }
  }

  /** Deletes the unfinished uploads of imports that the assignment no longer lists. */
  void discardUnassignedUploads() {
    for (SavedStateId id : List.copyOf(uploads.keySet())) {
      if (!savedStates.isAssigned(id)) {
        environment
            .scheduler()
            .execute(
                Scheduler.Executor.DISK, requireNonNull(uploads.remove(id))::deleteFile, () -> {});
      }
    }
  }

  /** Confined to the disk executor, except for {@link #index}. */
  private static final class Upload {
    private final Storage storage;
    private final CheckpointFile.Writer file;
    private final CRC32C checksum = new CRC32C();
    private @Nullable SnapshotSequenceWriter snapshots;
    private long writtenBytes;
    private StateResult result = WRITTEN;

    /** Set once the file is complete and durable. */
    volatile CheckpointFile.@Nullable Index index;

    Upload(Environment environment) {
      storage = environment.storage();
      file = new CheckpointFile.Writer(environment);
    }

    StateResult writePart(StateOperation.WriteImport part) throws IOException {
      if (part.offset() > writtenBytes) {
        return new StateResult.Refused(
            "the upload continues at offset=%d; expected offset=%d. A restart of the worker discards an upload"
                .formatted(part.offset(), writtenBytes));
      }
      if (part.offset() == writtenBytes) {
        if (writtenBytes == 0) {
          snapshots = new SnapshotSequenceWriter(file, part.id(), part.snapshotSizes());
        }
        boolean isComplete = requireNonNull(snapshots).appendBytes(part.bytes());
        checksum.update(part.bytes());
        writtenBytes += part.bytes().length;
        if (isComplete) {
          finishFile(part.crc32c());
        }
      }
      return result;
    }

    void deleteFile() throws IOException {
      file.discard();
      CheckpointFile.Index finished = index;
      if (finished != null) {
        storage.delete(finished.name());
      }
    }

    private void finishFile(long expectedCrc32c) throws IOException {
      if (checksum.getValue() == expectedCrc32c) {
        index = file.finish();
      } else {
        file.discard();
        result =
            new StateResult.Refused(
                "the uploaded snapshot has crc32c=%d; expected %d"
                    .formatted(checksum.getValue(), expectedCrc32c));
      }
    }
  }
}
