package io.bumpless.simulator;

import java.util.List;

/** A fault of one node. */
enum Fault {
  CRASH,
  /** The process ends, and its unsynced writes stay. */
  KILL,
  CRASH_IN_SYNC,
  EMPTY_DISK,
  OLD_DISK,
  CORRUPT_DISK,
  FULL_DISK,
  FAILED_SYNC,
  PAUSE,
  PARTITION,
  ONE_WAY_PARTITION,
  /** The node loses a random subset of its links to other nodes, each direction by itself. */
  PARTIAL_PARTITION,
  BAD_LINK,
  CLOCK_ERROR;

  static final List<Fault> ALL = List.of(values());
  static final List<Fault> DISK_LOSSES = List.of(EMPTY_DISK, OLD_DISK, CORRUPT_DISK);
}
