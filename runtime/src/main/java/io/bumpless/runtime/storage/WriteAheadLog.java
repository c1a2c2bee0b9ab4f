package io.bumpless.runtime.storage;

import io.bumpless.protocol.Codec;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log of checksummed entries in preallocated segments, with group commit: all
 * entries appended during one fsync share the next. It belongs to the event loop.
 *
 * <p>Replay skips the rest of a segment after a torn or corrupt entry, so its owner must treat what
 * it reads as possibly incomplete, like an old disk.
 */
public final class WriteAheadLog {
  /** Entries that nobody waits for get an fsync of their own only from this size. */
  private static final int MAX_UNAWAITED_BYTES = 64 * 1024;

  /** A stored entry, with the format version of its segment. */
  public record Entry(int formatVersion, ByteBuffer content) {
    public <T> T decode(Class<T> type) {
      return Codec.of(type, formatVersion).decode(content);
    }
  }

  /** Frames for consecutive offsets of one segment. */
  private record Write(long position, ByteBuffer frames) {}

  private final Scheduler scheduler;
  private final LogSegments segments;
  private final int segmentBytes;
  private final List<LogDamage> damages = new ArrayList<>();
  private ByteBuffer buffer = ByteBuffer.allocate(4096);
  private ByteBuffer spareBuffer = ByteBuffer.allocate(4096);
  private List<Runnable> waiters = new ArrayList<>();
  private int firstSegment;
  private int segment;
  private int endOffset = LogSegments.FIRST_OFFSET;
  private boolean isNextSegmentRequested;
  private boolean isNextSegmentReady;
  private boolean isSyncing;

  /** The segment being written. Confined to the log executor. */
  private @Nullable StorageFile file;

  public WriteAheadLog(Environment environment, String name, int formatVersion, int segmentBytes) {
    this.scheduler = environment.scheduler();
    this.segments = new LogSegments(environment.storage(), name, formatVersion);
    this.segmentBytes = segmentBytes;
  }

  /**
   * Passes every stored entry and its position to {@code reader}, and starts a new segment. Blocks.
   */
  public void open(ObjLongConsumer<Entry> reader) throws IOException {
    List<Integer> stored = segments.list();
    firstSegment = stored.isEmpty() ? 0 : stored.getFirst();
    segment = firstSegment;
    for (int storedSegment : stored) {
      // A killed process leaves entries in the page cache that its successor will rely on.
      try (StorageFile storedFile = segments.open(storedSegment)) {
        storedFile.sync();
      }
      LogDamage damage =
          segments.scan(
              getFileName(storedSegment),
              storedSegment,
              (entry, position) -> {
                segment = storedSegment + 1;
                reader.accept(entry, position);
              });
      if (damage != null) {
        segment = storedSegment + 1;
        damages.add(damage);
      }
    }
    // The first empty segment at the end is reused, so that failed starts cannot fill the disk.
    for (int storedSegment : stored.reversed()) {
      if (storedSegment > segment) {
        segments.delete(storedSegment);
      }
    }
    segments.create(segment, segmentBytes);
  }

  /** Passes every entry of the log {@code name} to {@code reader}, and writes nothing. Blocks. */
  public static void scanStoredEntries(
      Storage storage, String name, int formatVersion, Consumer<Entry> reader) throws IOException {
    LogSegments stored = new LogSegments(storage, name, formatVersion);
    for (int number : stored.list()) {
      stored.scan(stored.getFileName(number), number, (entry, _) -> reader.accept(entry));
    }
  }

  /** Returns, once, where {@link #open} skipped the rest of a segment. */
  public List<LogDamage> takeDamages() {
    List<LogDamage> taken = List.copyOf(damages);
    damages.clear();
    return taken;
  }

  /** Buffers {@code entry} until the next {@link #flush}, and returns its position. */
  public long append(ByteBuffer entry) {
    int frameBytes = ChecksummedFrame.HEADER_BYTES + entry.remaining();
    if (buffer.remaining() <= frameBytes) {
      buffer = ByteBuffer.allocate(buffer.capacity() * 2 + frameBytes).put(buffer.flip());
    }
    ChecksummedFrame.put(entry, buffer);
    long position = LogSegments.toPosition(segment, endOffset);
    endOffset = Math.addExact(endOffset, frameBytes);
    return position;
  }

  /** Runs {@code action} once everything appended so far is fsynced. */
  public void runWhenDurable(Runnable action) {
    waiters.add(action);
  }

  /**
   * Starts to write and fsync what is buffered, unless an fsync is running. Call it after each
   * turn.
   */
  public void flush() {
    if (isSyncing || (waiters.isEmpty() && buffer.position() < MAX_UNAWAITED_BYTES)) {
      return;
    }
    isSyncing = true;
    long position = LogSegments.toPosition(segment, endOffset - buffer.position());
    if (buffer.position() > 0) {
      buffer.put(LogSegments.END_MARKER);
    }
    Write write = new Write(position, buffer.flip());
    List<Runnable> syncWaiters = waiters;
    waiters = new ArrayList<>();
    buffer = spareBuffer.clear();
    spareBuffer = write.frames();
    scheduler.execute(
        Scheduler.Executor.LOG,
        () -> writeAndSync(write),
        () -> {
          isSyncing = false;
          syncWaiters.forEach(Runnable::run);
        });
    rollSegmentIfFull();
  }

  /** Reads the entries at {@code positions} off the event loop. A corrupt one stops the node. */
  public <T> void read(long[] positions, Function<Entry, T> decoder, Consumer<List<T>> onRead) {
    runWhenDurable(
        () ->
            scheduler.submit(
                Scheduler.Executor.CONTROL,
                () -> {
                  List<T> entries = new ArrayList<>(positions.length);
                  for (long position : positions) {
                    entries.add(decoder.apply(segments.read(position)));
                  }
                  return entries;
                },
                onRead));
  }

  /**
   * Passes the number of each segment wholly before {@code position} to {@code onReleased}, once
   * everything appended so far is fsynced and earlier reads have ended. That must delete or rename
   * its file.
   */
  public void truncateBefore(long position, IntConsumer onReleased) {
    runWhenDurable(
        () -> {
          while (firstSegment < LogSegments.toSegment(position)) {
            int obsolete = firstSegment++;
            scheduler.execute(
                Scheduler.Executor.CONTROL, () -> {}, () -> onReleased.accept(obsolete));
          }
        });
  }

  public static int getSegmentNumber(long position) {
    return LogSegments.toSegment(position);
  }

  public String getFileName(int segmentNumber) {
    return segments.getFileName(segmentNumber);
  }

  /**
   * Passes the entries of a segment, which may be renamed, to {@code reader} with their offsets.
   * {@code firstOffset} is 0 or that of an entry. Call it on an executor.
   */
  public void scanFile(String name, int firstOffset, int endOffset, ObjIntConsumer<Entry> reader)
      throws IOException {
    segments.scanRange(
        name, firstOffset, endOffset, (entry, position) -> reader.accept(entry, (int) position));
  }

  /**
   * Writes and syncs a file for {@link #scanFile}, and returns its size. Call it on an executor.
   */
  public long writeFile(String name, List<byte[]> entries) throws IOException {
    return segments.writeFile(name, entries);
  }

  public long getSizeBytes() {
    return (long) (segment - firstSegment) * segmentBytes + endOffset;
  }

  /**
   * A full segment keeps growing until the next is ready, so that no append waits for
   * preallocation.
   */
  private void rollSegmentIfFull() {
    if (endOffset >= segmentBytes / 2 && !isNextSegmentRequested) {
      isNextSegmentRequested = true;
      int nextSegment = segment + 1;
      scheduler.execute(
          Scheduler.Executor.DISK,
          () -> segments.create(nextSegment, segmentBytes),
          () -> isNextSegmentReady = true);
    } else if (endOffset >= segmentBytes - segmentBytes / 16 && isNextSegmentReady) {
      segment++;
      endOffset = LogSegments.FIRST_OFFSET;
      isNextSegmentRequested = false;
      isNextSegmentReady = false;
    }
  }

  private void writeAndSync(Write write) throws IOException {
    if (!write.frames().hasRemaining()) {
      return;
    }
    int offset = (int) write.position();
    if (file == null || offset == LogSegments.FIRST_OFFSET) {
      if (file != null) {
        file.close();
      }
      file = segments.open(LogSegments.toSegment(write.position()));
    }
    file.write(offset, write.frames());
    file.sync();
  }
}
