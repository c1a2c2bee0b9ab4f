package io.bumpless.rig.fault;

import io.bumpless.rig.process.NodeProcess;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies the data directory of a running node, as a crash would have left it. The node is paused
 * only while small files are copied and large ones opened. Large files are snapshots, which do not
 * change once complete; they are copied afterwards, paced so as not to delay the nodes' syncs.
 */
final class DiskCopier extends SimpleFileVisitor<Path> {
  private static final long LARGE_FILE_BYTES = 64 << 20;
  private static final long CHUNK_BYTES = 1 << 20;
  private static final Duration CHUNK_INTERVAL = Duration.ofMillis(3);

  private final Path source;
  private final Path target;
  private final List<Path> smallCopies = new ArrayList<>();
  private final Map<Path, FileChannel> largeSourcesByCopy = new LinkedHashMap<>();

  private DiskCopier(Path source, Path target) {
    this.source = source;
    this.target = target;
  }

  static void copyDirectory(NodeProcess node, Path source, Path target)
      throws IOException, InterruptedException {
    DiskCopier copier = new DiskCopier(source, target);
    try {
      node.pause();
      try {
        Files.walkFileTree(source, copier);
      } finally {
        node.resume();
      }
      copier.finishCopies();
    } finally {
      for (FileChannel channel : copier.largeSourcesByCopy.values()) {
        channel.close();
      }
    }
  }

  @Override
  public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
      throws IOException {
    Files.createDirectories(target.resolve(source.relativize(directory)));
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
    Path copy = target.resolve(source.relativize(file));
    try {
      if (attributes.size() > LARGE_FILE_BYTES) {
        largeSourcesByCopy.put(copy, FileChannel.open(file));
      } else {
        smallCopies.add(Files.copy(file, copy));
      }
      return FileVisitResult.CONTINUE;
    } catch (IOException e) {
      return visitFileFailed(file, e);
    }
  }

  /** Skips a file that vanished: a system call in progress finishes despite SIGSTOP. */
  @Override
  public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
    if (failure instanceof NoSuchFileException) {
      return FileVisitResult.CONTINUE;
    }
    throw failure;
  }

  /** Also syncs the copies, or the kernel would write them back in the measured period. */
  private void finishCopies() throws IOException, InterruptedException {
    for (Path copy : smallCopies) {
      try (FileChannel channel = FileChannel.open(copy)) {
        channel.force(false);
      }
    }
    for (Map.Entry<Path, FileChannel> entry : largeSourcesByCopy.entrySet()) {
      try (FileChannel copy =
          FileChannel.open(
              entry.getKey(), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        while (entry.getValue().transferTo(copy.position(), CHUNK_BYTES, copy) > 0) {
          copy.force(false);
          Thread.sleep(CHUNK_INTERVAL);
        }
      }
    }
  }
}
