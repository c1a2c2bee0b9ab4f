package io.bumpless.protocol;

import java.util.List;

/** The distribution of JARs, which managers keep as files beside their log. */
public sealed interface ArtifactMessage extends Message {
  int BLOCK_BYTES = 64 << 10;

  /** From a worker or a manager to any manager. */
  sealed interface Request extends ArtifactMessage {
    String sha256();
  }

  /** The answer to a {@link Request}. */
  sealed interface Reply extends ArtifactMessage {
    String sha256();
  }

  /** Asks for a {@link Location}. */
  record Locate(String sha256) implements Request {}

  /** Asks for a {@link Chunk}. */
  record ReadBlocks(String sha256, int firstBlock, int endBlock) implements Request {}

  /** What the receiver has sent had another hash, so it should verify its file. */
  record ReportCorruption(String sha256) implements Request {}

  /** The sender has the file. */
  record Location(String sha256, int sizeBytes) implements Reply {}

  /**
   * The sender lacks the file.
   *
   * @param isUnknown true if the sender leads, and its log does not list the JAR
   */
  record Missing(String sha256, boolean isUnknown) implements Reply {}

  record Chunk(String sha256, int firstBlock, byte[] bytes) implements Reply {}

  /**
   * Asks a follower for its {@link Holdings}.
   *
   * @param logIndex that of the entry that has added the newest listed JAR
   * @param offeredSha256s the uploads that the follower should copy, so that the log can list them
   */
  record Poll(long logIndex, List<String> offeredSha256s) implements ArtifactMessage {}

  /**
   * Which JARs a follower has.
   *
   * @param logIndex as in {@link Poll}, for the sender's log
   * @param missingCount how many of the JARs in that log the sender lacks
   * @param storedOffers the offered JARs that it has fsynced
   * @param receivedBytes grows while it copies JARs
   */
  record Holdings(long logIndex, int missingCount, List<String> storedOffers, long receivedBytes)
      implements ArtifactMessage {}
}
