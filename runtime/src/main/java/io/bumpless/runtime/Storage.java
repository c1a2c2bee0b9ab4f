package io.bumpless.runtime;

import java.io.IOException;
import java.util.List;

/**
 * A node's data directory: a flat set of named files. Calls block, so roles make them in {@link
 * Role#start} or on a {@link Scheduler.Executor}. A crash may lose or tear whatever was not synced.
 */
public interface Storage {

  /** How a file is written, which selects the way that disturbs cycles least. */
  enum AccessPattern {
    /** Small writes and frequent syncs, through the page cache. */
    RANDOM,
    /** Written once from start to end, then synced and only read. It bypasses the page cache. */
    SEQUENTIAL
  }

  /** The size of the file system, and the part of it that is free. */
  record Space(long totalBytes, long usableBytes) {}

  /** Returns the space of the file system, which other programs may share. */
  default Space getSpace() throws IOException {
    return new Space(1L << 60, 1L << 60);
  }

  /** Opens the file {@code name}, creating it empty if it does not exist. */
  StorageFile open(String name, AccessPattern accessPattern) throws IOException;

  /** Returns the sorted names that start with {@code prefix}. */
  List<String> list(String prefix) throws IOException;

  default boolean contains(String name) throws IOException {
    return list(name).contains(name);
  }

  /** Renames a file atomically and durably, replacing {@code targetName}. */
  void rename(String sourceName, String targetName) throws IOException;

  /** Deletes the file {@code name} if it exists. Open handles still read it. */
  void delete(String name) throws IOException;
}
