package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.RecordedOutputs.Output;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds, in temporary files, the recorded outputs that exceed the memory of the {@link
 * OutputRecorder}. The files are never synced, and most are deleted before they leave the page
 * cache.
 */
final class OutputSpill {
  private static final String FILE_PREFIX = "spilled-outputs-";
  private static final int FILE_BYTES = 4 << 20;

  /** Bounds the memory if the disk is slow. The whole {@link OutputBuffer} can arrive at once. */
  private static final int MAX_UNWRITTEN_FILE_COUNT =
      4 + OutputBuffer.MAX_CHUNK_COUNT * OutputBuffer.CHUNK_PAYLOAD_BYTES / FILE_BYTES;

  /** Bounds the disk use while no cut completes. */
  private static final int MAX_FILE_COUNT = 256;

  /** A full disk stops the worker, so this space is left to its snapshots. */
  static final long MIN_USABLE_BYTES = 1 << 30;

  private static final int MAX_ENTRY_COUNT = 100_000;

  /** One output, whose payload is in {@code batch} if it is a reference and there was capacity. */
  record Entry(Output output, @Nullable Batch batch, int index, int position, int sizeBytes) {
    Entry withEndTick(long endTick) {
      return new Entry(output.withEndTick(endTick), batch, index, position, sizeBytes);
    }
  }

  /** The payloads of one file. */
  static final class Batch {
    private final String name;

    /** Null once the write has ended. */
    private @Nullable List<byte[]> payloads = new ArrayList<>();

    private int sizeBytes;
    private int entryCount;
    private boolean isWritten;

    private Batch(long number) {
      name = FILE_PREFIX + number;
    }
  }

  private final Environment environment;
  private Batch openBatch = new Batch(0);
  private long batchCount = 1;
  private int unwrittenFileCount;
  private int fileCount;
  private int entryCount;

  /** True while the worker starts, when no lane task can complete. */
  boolean writesInline;

  OutputSpill(Environment environment) {
    this.environment = environment;
  }

  /** Deletes the files of an earlier process. Blocks on storage. */
  void deleteFiles() throws IOException {
    for (String name : environment.storage().list(FILE_PREFIX)) {
      environment.storage().delete(name);
    }
  }

  boolean hasTooManyEntries() {
    return entryCount > MAX_ENTRY_COUNT;
  }

  /** Stores {@code output} until its entry is passed to {@link #releaseEntry}. */
  Entry addOutput(Output output) {
    entryCount++;
    Output reference = output.toReference();
    if (!reference.isReference()
        || unwrittenFileCount == MAX_UNWRITTEN_FILE_COUNT
        || fileCount == MAX_FILE_COUNT) {
      return new Entry(reference, null, 0, 0, 0);
    }
    Batch batch = openBatch;
    List<byte[]> payloads = requireNonNull(batch.payloads);
    Entry entry =
        new Entry(reference, batch, payloads.size(), batch.sizeBytes, output.payload().length);
    payloads.add(output.payload());
    batch.sizeBytes += entry.sizeBytes();
    batch.entryCount++;
    if (batch.sizeBytes >= FILE_BYTES) {
      openBatch = new Batch(batchCount++);
      writeBatch(batch, payloads);
    }
    return entry;
  }

  /** Like {@link #addOutput}, for an output that must not depend on the disk's capacity. */
  Entry keepInMemory(Output output) {
    entryCount++;
    return new Entry(output, null, 0, 0, 0);
  }

  void releaseEntry(Entry entry) {
    entryCount--;
    Batch batch = entry.batch();
    if (batch == null || --batch.entryCount > 0) {
      return;
    }
    if (batch.equals(openBatch)) {
      openBatch = new Batch(batchCount++);
    } else {
      fileCount--;
      environment
          .scheduler()
          .execute(Scheduler.Lane.DISK, () -> environment.storage().delete(batch.name), () -> {});
    }
  }

  /** Passes the stored payload of {@code entry}, which is empty if it was not stored. */
  void readPayload(Entry entry, Consumer<byte[]> onPayload) {
    Batch batch = entry.batch();
    if (!entry.output().isReference()) {
      onPayload.accept(entry.output().payload());
    } else if (batch != null && batch.payloads != null) {
      onPayload.accept(batch.payloads.get(entry.index()));
    } else if (batch != null && batch.isWritten) {
      environment.scheduler().submit(Scheduler.Lane.DISK, () -> readFile(batch, entry), onPayload);
    } else {
      onPayload.accept(new byte[0]);
    }
  }

  private void writeBatch(Batch batch, List<byte[]> payloads) {
    fileCount++;
    if (writesInline) {
      try {
        batch.isWritten = writeFile(batch.name, payloads);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      batch.payloads = null;
      return;
    }
    unwrittenFileCount++;
    environment
        .scheduler()
        .submit(
            Scheduler.Lane.DISK,
            () -> writeFile(batch.name, payloads),
            isWritten -> {
              unwrittenFileCount--;
              batch.isWritten = isWritten;
              batch.payloads = null;
            });
  }

  private boolean writeFile(String name, List<byte[]> payloads) throws IOException {
    if (environment.storage().getSpace().usableBytes() < MIN_USABLE_BYTES) {
      return false;
    }
    try (StorageFile file = environment.storage().open(name, Storage.AccessPattern.RANDOM)) {
      long position = 0;
      for (byte[] payload : payloads) {
        file.write(position, ByteBuffer.wrap(payload));
        position += payload.length;
      }
    }
    return true;
  }

  private byte[] readFile(Batch batch, Entry entry) throws IOException {
    byte[] payload = new byte[entry.sizeBytes()];
    try (StorageFile file = environment.storage().open(batch.name, Storage.AccessPattern.RANDOM)) {
      file.read(entry.position(), ByteBuffer.wrap(payload));
    }
    return payload;
  }
}
