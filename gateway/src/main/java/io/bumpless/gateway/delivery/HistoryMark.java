package io.bumpless.gateway.delivery;

/**
 * The history hash of a {@link CommandFeed} after a delivered tick. With it, a restarted gateway
 * notices a replay that does not continue its logged commands, and can tell a dispute what it has
 * delivered.
 *
 * @param generation that of the delivery; a later one can start another history
 */
record HistoryMark(Feed feed, long generation, long tick, long epoch, int historyHash) {
  record Feed(int groupId, int streamId) {}
}
