package io.bumpless.runtime.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;

/**
 * Deletes a file's name at once, and frees its blocks in small steps. Where the file system
 * discards freed blocks, freeing hundreds of mebibytes together stalls every fsync on the disk
 * (journal/file-deletion.md). If the process ends, the kernel frees the rest. It is thread-safe.
 */
final class FileDeleter {
  static final long STEP_BYTES = 4 << 20;

  /** Is far below a step, because all workers delete their snapshots at the same cut. */
  static final long MAX_UNPACED_BYTES = 256 << 10;

  private static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the open file descriptors. Further files are freed at once. */
  private static final int MAX_FILE_COUNT = 256;

  /** The rate is the backlog divided by this time, so it keeps up with any rate of deletion. */
  private static final Duration BACKLOG_DURATION = Duration.ofSeconds(30);

  private final LongSupplier usableBytes;
  private final Queue<UnlinkedFile> unlinkedFiles = new ConcurrentLinkedQueue<>();

  FileDeleter(LongSupplier usableBytes) {
    this.usableBytes = usableBytes;
  }

  void deleteFile(Path path) throws IOException {
    if (path.toFile().length() <= MAX_UNPACED_BYTES || unlinkedFiles.size() >= MAX_FILE_COUNT) {
      Files.deleteIfExists(path);
    } else {
      UnlinkedFile.unlinkFile(path).ifPresent(unlinkedFiles::add);
    }
  }

  /** Returns the size of the deleted files whose blocks are not free yet. */
  long getBacklogBytes() {
    return unlinkedFiles.stream().mapToLong(UnlinkedFile::getSizeBytes).sum();
  }

  /** Frees blocks until the calling thread is interrupted, and then all the rest. */
  void freeUntilInterrupted() {
    try {
      while (true) {
        Thread.sleep(getStepInterval());
        freeStep();
      }
    } catch (InterruptedException _) {
      unlinkedFiles.forEach(UnlinkedFile::close);
    }
  }

  Duration getStepInterval() {
    long bytes = getBacklogBytes();
    if (bytes > 0 && usableBytes.getAsLong() < 2 * bytes) {
      // A full disk would stop the node, which is worse than a slow fsync.
      return Duration.ofMillis(1);
    }
    long stepCount = unlinkedFiles.size() + bytes / STEP_BYTES;
    return Collections.min(
        List.of(MAX_STEP_INTERVAL, BACKLOG_DURATION.dividedBy(Math.max(1, stepCount))));
  }

  /** Shrinks the oldest deleted file. Only one thread may call it. */
  void freeStep() {
    UnlinkedFile file = unlinkedFiles.peek();
    if (file != null && file.getSizeBytes() > STEP_BYTES) {
      file.truncate(file.getSizeBytes() - STEP_BYTES);
    } else if (file != null) {
      unlinkedFiles.remove().close();
    }
  }
}
