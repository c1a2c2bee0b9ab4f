package io.bumpless.worker.replica;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.FormatVersions;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.storage.ChecksummedFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the recorded outputs to files, so that they outlast the worker's process. No cycle waits
 * for a write, and nothing is synced. An entry that is lost only leaves a gap in its recording.
 */
final class OutputJournal {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutputJournal.class);
  private static final String FILE_PREFIX = "recorded-outputs-";
  private static final int FILE_BYTES = 4 << 20;

  /** Bounds the disk use while no cut completes. */
  private static final int MAX_FILE_COUNT = 64;

  /** Bounds the memory if the disk is slower than the outputs. */
  private static final int MAX_BATCH_BYTES = 8 << 20;

  private static final int MIN_BUFFER_BYTES = 4 << 10;
  private static final int ENTRY_HEADER_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES + 3;
  private static final ValueKind[] KINDS = ValueKind.values();

  /** One output. The journal reuses the object and its {@link #value}. */
  static final class Entry {
    final Value value = new Value();
    int streamId;
    long generation;
    long tick;
    long endTick;
    int checksum;
    boolean isRecomputed;

    /** True if its recording has no earlier output. */
    boolean isFirst;
  }

  /** Takes the entries of earlier processes, in order. */
  interface Loader {
    void loadEntry(Entry entry);
  }

  private final Environment environment;

  /** By file number, the tick after its newest output. */
  private final NavigableMap<Long, Long> endTicksByFile = new TreeMap<>();

  private ByteBuffer batch = ByteBuffer.allocate(MIN_BUFFER_BYTES);
  private long batchEndTick;
  private long fileNumber;
  private long fileBytes;
  private long firstNeededTick;
  private boolean isWriting;

  // Only the lane uses these.
  private @Nullable StorageFile openFile;
  private long openFileNumber = -1;

  OutputJournal(Environment environment) {
    this.environment = environment;
  }

  /** Reads each file up to its first damaged batch. Blocks on storage. */
  void loadEntries(Loader loader) throws IOException {
    for (String name : environment.storage().list(FILE_PREFIX)) {
      if (name.matches(FILE_PREFIX + "[0-9]{1,18}")) {
        endTicksByFile.put(Long.parseLong(name.substring(FILE_PREFIX.length())), 0L);
      }
    }
    for (long number : List.copyOf(endTicksByFile.keySet())) {
      loadFile(number, loader);
      fileNumber = number + 1;
    }
  }

  void appendEntry(Entry entry) {
    int sizeBytes = Integer.BYTES + ENTRY_HEADER_BYTES + entry.value.length();
    if (batch.position() + sizeBytes > MAX_BATCH_BYTES) {
      return;
    }
    if (batch.remaining() < sizeBytes) {
      batch = ByteBuffer.allocate(2 * (batch.position() + sizeBytes)).put(batch.flip());
    }
    if (batch.position() == 0) {
      batch.putInt(FormatVersions.OUTPUT_JOURNAL);
    }
    batch
        .putInt(entry.streamId)
        .putLong(entry.generation)
        .putLong(entry.tick)
        .putLong(entry.endTick)
        .putInt(entry.checksum)
        .put((byte) (entry.isRecomputed ? 1 : 0))
        .put((byte) (entry.isFirst ? 1 : 0))
        .put((byte) entry.value.kind().ordinal())
        .putInt(entry.value.length())
        .put(entry.value.array(), entry.value.offset(), entry.value.length());
    batchEndTick = Math.max(batchEndTick, entry.endTick);
  }

  /** Starts to write the appended entries, unless a write is in progress. */
  void flush() {
    if (isWriting || batch.position() == 0) {
      return;
    }
    ByteBuffer frame = ByteBuffer.allocate(ChecksummedFrame.HEADER_BYTES + batch.position());
    ChecksummedFrame.put(batch.flip(), frame);
    batch = batch.capacity() > FILE_BYTES ? ByteBuffer.allocate(MIN_BUFFER_BYTES) : batch.clear();
    long number = fileNumber;
    long position = fileBytes;
    endTicksByFile.merge(number, batchEndTick, Math::max);
    batchEndTick = 0;
    fileBytes += frame.capacity();
    isWriting = true;
    environment
        .scheduler()
        .execute(
            Scheduler.Lane.LOG,
            () -> writeBatch(number, position, frame.flip()),
            () -> isWriting = false);
    if (fileBytes >= FILE_BYTES) {
      startNextFile();
    }
    if (endTicksByFile.size() > MAX_FILE_COUNT) {
      deleteFile(endTicksByFile.firstKey());
    }
  }

  /** Deletes the files without an output from {@code tick} on. */
  void discardBefore(long tick) {
    if (tick == firstNeededTick) {
      return;
    }
    firstNeededTick = tick;
    // Short-lived files are deleted before they leave the page cache.
    startNextFile();
    for (var file : new TreeMap<>(endTicksByFile).entrySet()) {
      if (file.getValue() <= tick) {
        deleteFile(file.getKey());
      }
    }
  }

  private void startNextFile() {
    fileNumber += fileBytes > 0 ? 1 : 0;
    fileBytes = 0;
  }

  private void deleteFile(long number) {
    endTicksByFile.remove(number);
    environment
        .scheduler()
        .execute(
            Scheduler.Lane.LOG,
            () -> {
              if (number == openFileNumber) {
                closeFile();
              }
              environment.storage().delete(FILE_PREFIX + number);
            },
            () -> {});
  }

  private void writeBatch(long number, long position, ByteBuffer frame) throws IOException {
    Storage storage = environment.storage();
    try {
      if (number != openFileNumber) {
        closeFile();
        openFileNumber = number;
        if (storage.getSpace().usableBytes() >= OutputSpill.MIN_USABLE_BYTES) {
          openFile = storage.open(FILE_PREFIX + number, Storage.AccessPattern.RANDOM);
        }
      }
      if (openFile != null) {
        openFile.write(position, frame);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}{}: {}", FILE_PREFIX, number, e.toString());
      closeFile();
    }
  }

  private void closeFile() throws IOException {
    StorageFile file = openFile;
    openFile = null;
    if (file != null) {
      file.close();
    }
  }

  private void loadFile(long number, Loader loader) throws IOException {
    String name = FILE_PREFIX + number;
    Entry entry = new Entry();
    try (StorageFile file = environment.storage().open(name, Storage.AccessPattern.RANDOM)) {
      long sizeBytes = file.getSize();
      ByteBuffer entries;
      for (long position = 0;
          (entries = ChecksummedFrame.read(file, position, sizeBytes)) != null;
          position += ChecksummedFrame.HEADER_BYTES + entries.limit()) {
        ChecksummedFrame.checkVersion(name, entries.getInt(), FormatVersions.OUTPUT_JOURNAL);
        while (entries.hasRemaining()) {
          readEntry(entries, entry);
          endTicksByFile.merge(number, entry.endTick, Math::max);
          loader.loadEntry(entry);
        }
      }
    }
  }

  private static void readEntry(ByteBuffer entries, Entry target) {
    target.streamId = entries.getInt();
    target.generation = entries.getLong();
    target.tick = entries.getLong();
    target.endTick = entries.getLong();
    target.checksum = entries.getInt();
    target.isRecomputed = entries.get() != 0;
    target.isFirst = entries.get() != 0;
    ValueKind kind = KINDS[entries.get()];
    byte[] payload = new byte[entries.getInt()];
    entries.get(payload);
    target.value.wrap(kind, payload, 0, payload.length);
  }
}
