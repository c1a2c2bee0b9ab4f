package io.bumpless.protocol;

/**
 * The version that this release writes of each format that {@link Codec} encodes. A change to the
 * declarations of a released format needs the next version; see docs/formats.md.
 */
public final class FormatVersions {
  /** Messages between nodes. Nodes with different versions refuse each other. */
  public static final int NODE_PROTOCOL = 4;

  /** The version in a substation client's hello. An added message does not change it. */
  public static final int SUBSTATION_PROTOCOL = 1;

  /** The set of substation messages, which only grows within one {@link #SUBSTATION_PROTOCOL}. */
  public static final int SUBSTATION_MESSAGES = 2;

  /** An assignment is stored as it was received. An older one is ignored and sent again. */
  public static final int ASSIGNMENT = NODE_PROTOCOL;

  /** The managers' log entries and snapshots. */
  public static final int MANAGER_LOG = 4;

  public static final int SEAL_LOG = 3;
  public static final int RESULT_LOG = 4;
  public static final int CYCLE_COUNTS = 2;

  /** The index of a worker's checkpoint file. */
  public static final int CHECKPOINT = 2;

  /** The segments of a trace. Those of another version are skipped. */
  public static final int TRACE = 1;

  /** The file that names the cluster and node of a data directory. */
  public static final int DIRECTORY_OWNER = 1;

  private FormatVersions() {}
}
