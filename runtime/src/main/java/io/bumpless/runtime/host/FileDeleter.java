package io.bumpless.runtime.host;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a file's name at once, and frees its blocks in small steps. Where the file system
 * discards freed blocks, freeing hundreds of mebibytes together stalls every fsync on the disk
 * (journal/file-deletion.md). If the process ends, the kernel frees the rest. It is thread-safe.
 */
final class FileDeleter {
  static final long STEP_BYTES = 4 << 20;

  /** Is far below a step, because all workers delete their snapshots at the same cut. */
  static final long MAX_UNPACED_BYTES = 256 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(FileDeleter.class);
  private static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the open file descriptors. Further files are freed at once. */
  private static final int MAX_FILE_COUNT = 256;

  /** The rate is the backlog divided by this time, so it keeps up with any rate of deletion. */
  private static final Duration BACKLOG_DURATION = Duration.ofSeconds(30);

  private record UnlinkedFile(Object key, FileChannel channel, AtomicLong sizeBytes) {}

  private final LongSupplier usableBytes;
  private final Map<FileChannel, Object> fileKeysByHandle = new ConcurrentHashMap<>();
  private final Queue<UnlinkedFile> unlinkedFiles = new ConcurrentLinkedQueue<>();

  FileDeleter(LongSupplier usableBytes) {
    this.usableBytes = usableBytes;
  }

  /** Keeps the file at {@code path} whole until {@code handle} is closed. */
  void addHandle(Path path, FileChannel handle) throws IOException {
    try {
      fileKeysByHandle.put(handle, Files.getAttribute(path, "fileKey"));
    } catch (NoSuchFileException _) {
      // The caller raced with a deletion, so it might as well have opened a new, empty file.
    }
  }

  void deleteFile(Path path) throws IOException {
    long sizeBytes = path.toFile().length();
    if (sizeBytes <= MAX_UNPACED_BYTES
        || unlinkedFiles.size() >= MAX_FILE_COUNT
        || hasOtherName(path)) {
      Files.deleteIfExists(path);
      return;
    }
    UnlinkedFile file =
        new UnlinkedFile(
            Files.getAttribute(path, "fileKey"),
            FileChannel.open(path, StandardOpenOption.WRITE),
            new AtomicLong(sizeBytes));
    Files.delete(path);
    unlinkedFiles.add(file);
  }

  /** Returns the size of the deleted files whose blocks are not free yet. */
  long getBacklogBytes() {
    return unlinkedFiles.stream().mapToLong(file -> file.sizeBytes().get()).sum();
  }

  /** Frees blocks until the calling thread is interrupted, and then all the rest. */
  void freeUntilInterrupted() {
    try {
      while (true) {
        Thread.sleep(getStepInterval());
        freeStep();
      }
    } catch (InterruptedException _) {
      unlinkedFiles.forEach(file -> shrinkFile(file, Long.MAX_VALUE));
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

  /** Shrinks the oldest deleted file that has no open handle. */
  void freeStep() {
    fileKeysByHandle.keySet().removeIf(handle -> !handle.isOpen());
    for (UnlinkedFile file : unlinkedFiles) {
      if (!fileKeysByHandle.containsValue(file.key())) {
        shrinkFile(file, STEP_BYTES);
        return;
      }
    }
  }

  /** Truncating such a file would also empty its other name, which may be a backup. */
  private static boolean hasOtherName(Path path) throws IOException {
    return Files.isSymbolicLink(path) || (int) Files.getAttribute(path, "unix:nlink") > 1;
  }

  private void shrinkFile(UnlinkedFile file, long stepBytes) {
    try {
      long sizeBytes = file.sizeBytes().updateAndGet(bytes -> Math.max(0, bytes - stepBytes));
      if (sizeBytes > 0) {
        file.channel().truncate(sizeBytes);
      } else {
        unlinkedFiles.remove(file);
        file.channel().close();
      }
    } catch (IOException e) {
      // The last step closes the file, which frees its blocks in any case.
      LOGGER.debug("Cannot shrink a deleted file: {}", e.toString());
    }
  }
}
