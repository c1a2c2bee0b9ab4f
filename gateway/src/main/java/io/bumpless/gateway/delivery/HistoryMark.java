package io.bumpless.gateway.delivery;

/**
 * The history hash of a {@link CommandFeed} after the last logged tick of its group. With it, a
 * restarted gateway notices a replay that does not continue its logged commands.
 */
record HistoryMark(Feed feed, long tick, long epoch, int historyHash) {

  /** A resolution can start another history, so its generation invalidates the mark. */
  record Feed(int groupId, int streamId, long generation) {}
}
