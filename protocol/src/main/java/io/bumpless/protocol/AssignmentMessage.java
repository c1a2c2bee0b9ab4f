package io.bumpless.protocol;

import io.bumpless.model.Since;
import io.bumpless.protocol.assignment.AssignmentEdits;
import io.bumpless.protocol.assignment.AssignmentEntry;
import java.util.Collection;

/** How the leader keeps the assignment of a gateway or worker current. */
@Since(4)
public sealed interface AssignmentMessage extends Message {
  /**
   * Turns the assignment with {@code baseDigest} into that of {@code version}. One without edits
   * only asks whether the node has that assignment.
   *
   * @param attempt counts the complete assignments that the leader has sent to this node
   * @param baseDigest {@link #EMPTY_DIGEST} if the edits are a complete assignment, which replaces
   *     any other
   * @param digest identifies the entries after the edits
   * @param edits encoded {@link AssignmentEdits}, which the node decodes off the event loop
   */
  record Update(long version, int attempt, long baseDigest, long digest, byte[] edits)
      implements AssignmentMessage {
    public static final long EMPTY_DIGEST = 0;

    /** Returns a complete assignment on which no other update builds. */
    public static Update createComplete(long version, Collection<AssignmentEntry> entries) {
      return new Update(
          version, 0, EMPTY_DIGEST, EMPTY_DIGEST, AssignmentEdits.ofEntries(entries).encode());
    }

    public boolean isComplete() {
      return baseDigest == EMPTY_DIGEST;
    }
  }

  /** The node lacks the base of an update of {@code attempt}, so it needs a complete assignment. */
  record MissingBase(int attempt) implements AssignmentMessage {}
}
