package io.bumpless.gateway.sealing;

/**
 * Where the seal log holds a decided record.
 *
 * @param linkPosition the position of its part with the delayed links, or {@link #NO_POSITION} if
 *     the record at {@code position} is whole
 */
record RecordLocation(long position, long linkPosition) {
  /** Each segment starts with its header, so no entry has this position. */
  static final long NO_POSITION = 0;

  static RecordLocation ofWhole(long position) {
    return new RecordLocation(position, NO_POSITION);
  }

  boolean hasLinkPart() {
    return linkPosition != NO_POSITION;
  }

  long getOldestPosition() {
    return hasLinkPart() ? Math.min(position, linkPosition) : position;
  }
}
