package io.bumpless.engine.state;

/** How a snapshot preserves the words that later steps overwrite. */
public enum SnapshotPolicy {
  /** Logs overwritten words, and copies a 64 KiB chunk once its log reaches half that size. */
  OVERWRITE_LOG(13, 4096),

  /**
   * Copies a 4 KiB page at its first write. It saves memory when steps rewrite whole pages one word
   * at a time, but is not used because scattered writes soon copy the whole state. Consider it only
   * for such dense writers; journal/snapshots.md has the measurements.
   */
  PAGE_COPY(9, 0);

  final int chunkShift;
  final int maxLoggedWords;

  SnapshotPolicy(int chunkShift, int maxLoggedWords) {
    this.chunkShift = chunkShift;
    this.maxLoggedWords = maxLoggedWords;
  }
}
