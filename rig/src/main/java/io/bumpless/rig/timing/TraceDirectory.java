package io.bumpless.rig.timing;

import io.bumpless.runtime.trace.TraceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The traces of a run, with one subdirectory for each node. */
public record TraceDirectory(Path path) {
  private static final TraceFile.Period ALL_TIMES =
      new TraceFile.Period(Long.MIN_VALUE, Long.MAX_VALUE);

  /**
   * Copies the trace files at any depth of {@code source}, which may be a data directory in use.
   *
   * @return the count of files that had an entry
   */
  public int importFiles(Path source) throws IOException {
    int fileCount = 0;
    for (Path file : listFiles(source)) {
      try {
        List<String> nodes = new ArrayList<>();
        readFile(file, ALL_TIMES, entry -> nodes.add(entry.node()));
        // The name becomes a path, and the file may come from anywhere.
        if (!nodes.isEmpty() && nodes.getFirst().matches("\\w[\\w.-]*")) {
          Path target =
              Files.createDirectories(path.resolve(nodes.getFirst())).resolve(file.getFileName());
          Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
          fileCount++;
        }
      } catch (NoSuchFileException _) {
        // A running node has deleted its oldest segment.
      }
    }
    return fileCount;
  }

  /** Deletes the trace files of an earlier run. */
  public void deleteFiles() throws IOException {
    for (Path file : listFiles(path)) {
      Files.delete(file);
    }
  }

  /** Reads the entries that overlap {@code period}, by node and then in the order of recording. */
  void readEntries(TraceFile.Period period, Consumer<TraceFile.Entry> consumer) throws IOException {
    for (Path file : listFiles(path)) {
      readFile(file, period, consumer);
    }
  }

  private static void readFile(
      Path file, TraceFile.Period period, Consumer<TraceFile.Entry> consumer) throws IOException {
    byte[] content = Files.readAllBytes(file);
    TraceFile.readEntries(
        (position, target) -> target.put(content, (int) position, target.remaining()),
        content.length,
        period,
        consumer);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(directory)) {
      Stream.Builder<Path> files = Stream.builder();
      for (Path child : children.sorted().toList()) {
        if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)) {
          listFiles(child).forEach(files);
        } else if (TraceFile.isSegmentName(child.getFileName().toString())) {
          files.add(child);
        }
      }
      return files.build().toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }
}
