package io.bumpless.stream;

import io.bumpless.protocol.StreamRoute;

/**
 * The trust rule for frames. It accepts a tick on the copy of the subscriber's own pipeline or on
 * equal copies from a quorum of replica indexes, whichever comes first. It has no clock, so no
 * timeout can change what it accepts.
 */
final class FrameVoter {
  /** Bounds a publisher's unconfirmed frames while there is no window to do that. */
  private static final int MAX_UNORDERED_COPIES = 64;

  final FrameLog accepted = new FrameLog();

  private final CopyComparator comparator;
  private final boolean skipsGaps;
  private final Frame candidate;
  private final Frame other;
  private final Frame disputed;
  private StreamRoute route;
  private Publisher[] publishers = {};
  private boolean isStarted;

  /** False if no publisher has a stored copy, as is usual where one copy is trusted. */
  private boolean mayHaveCopies;

  FrameVoter(
      StreamRoute route, boolean skipsGaps, FrameViews views, CopyComparator.Listener listener) {
    candidate = views.candidate();
    other = views.other();
    disputed = views.disputed();
    this.route = route;
    this.skipsGaps = skipsGaps;
    comparator = new CopyComparator(route, accepted, views, listener);
  }

  /** Counts the waiting copies again, because the quorum may be lower. */
  void setPublishers(StreamRoute newRoute, Publisher[] newPublishers) {
    route = newRoute;
    publishers = newPublishers;
    comparator.setPublishers(newRoute, newPublishers);
    acceptConfirmedCopies();
  }

  /** Forgets every frame. The next one to accept is that of {@code tick}. */
  void restartAt(long tick) {
    isStarted = true;
    accepted.restartAt(tick);
    for (Publisher publisher : publishers) {
      publisher.forgetCopies();
    }
  }

  /** Returns true if only the tick after the accepted ones can be accepted next. */
  boolean isOrdered() {
    return isStarted && !skipsGaps;
  }

  /** Returns the first tick of which a copy from {@code publisher} is still needed. */
  long getMissingTick(Publisher publisher) {
    long endTick = accepted.getEndTick();
    return mayHaveCopies && publisher.copies.getFirstTick() <= endTick
        ? Math.max(endTick, publisher.copies.getEndTick())
        : endTick;
  }

  /** Frees the copies of {@code publisher} that wait for a quorum. */
  void discardCopies(Publisher publisher) {
    if (mayHaveCopies) {
      publisher.copies.restartAt(0);
    }
  }

  /** Takes a frame that, if ticks are ordered, starts at or before {@link #getMissingTick}. */
  void addCopy(Publisher publisher, Frame frame, boolean isTrustedAlone) {
    if (frame.tick < accepted.getEndTick() && !comparator.compareCopy(publisher, frame)) {
      return;
    }
    frame.tick = Math.max(frame.tick, accepted.getEndTick());
    if (frame.tick >= frame.endTick) {
      return;
    }
    if (isOrdered() && frame.tick > accepted.getEndTick()) {
      storeCopy(publisher, frame);
      return;
    } else if (isTrustedAlone || route.isQuorum(publisher.voteMask)) {
      publisher.recordEqualCopy(frame.tick, frame.endTick);
      acceptFrame(frame);
    } else {
      storeCopy(publisher, frame);
      acceptIfConfirmed(publisher, frame.tick);
    }
    acceptConfirmedCopies();
  }

  /**
   * Returns the first tick that enough publishers have sent but no quorum agrees on, or {@link
   * Long#MAX_VALUE}.
   */
  long findDisputedTick() {
    long disputedTick = Long.MAX_VALUE;
    for (Publisher publisher : publishers) {
      FrameLog copies = publisher.copies;
      long tick = Math.max(accepted.getEndTick(), isOrdered() ? 0 : copies.getFirstTick());
      if (tick < disputedTick && copies.readFrame(tick, disputed) && isDisputed(disputed.tick)) {
        disputedTick = tick;
      }
    }
    return disputedTick;
  }

  private boolean isDisputed(long tick) {
    long voteMask = 0;
    for (Publisher publisher : publishers) {
      if (publisher.copies.readFrame(tick, disputed)) {
        if (route.isQuorum(countVotes(disputed))) {
          return false;
        }
        voteMask |= publisher.voteMask;
      } else if (!isOrdered() && publisher.copies.getEndTick() > tick) {
        // Its copy, which might have settled the tick, will not come.
        return false;
      }
    }
    return route.isQuorum(voteMask);
  }

  private void storeCopy(Publisher publisher, Frame frame) {
    mayHaveCopies = true;
    FrameLog copies = publisher.copies;
    copies.addFrame(frame);
    if (!isOrdered() && copies.getFrameCount() > MAX_UNORDERED_COPIES) {
      copies.discardOldestFrame();
    }
  }

  private void acceptConfirmedCopies() {
    for (int index = 0; mayHaveCopies && index < publishers.length; ) {
      index = acceptIfConfirmed(publishers[index], accepted.getEndTick()) ? 0 : index + 1;
    }
  }

  private boolean acceptIfConfirmed(Publisher publisher, long tick) {
    // A resolution may fail a disputed tick, which changes all later ones. So it is never skipped.
    if (!publisher.copies.readFrame(tick, candidate)
        || !route.isQuorum(countVotes(candidate))
        || (tick > accepted.getEndTick() && findDisputedTick() < tick)) {
      return false;
    }
    acceptFrame(candidate);
    return true;
  }

  /**
   * Returns the votes of the stored copies that equal {@code frame}, and limits its range to
   * theirs.
   */
  private long countVotes(Frame frame) {
    long voteMask = 0;
    for (Publisher voter : publishers) {
      if (voter.copies.readFrame(frame.tick, other) && other.hasSameContent(frame)) {
        voteMask |= voter.voteMask;
        frame.endTick = Math.min(frame.endTick, other.endTick);
      }
    }
    return voteMask;
  }

  private void acceptFrame(Frame frame) {
    if (frame.tick != accepted.getEndTick()) {
      accepted.restartAt(frame.tick);
    }
    isStarted = true;
    // A reader that is behind steps equal ticks without inputs as one.
    if (isOrdered()
        && !frame.hasPayload()
        && accepted.readFrame(frame.tick - 1, other)
        && other.hasSameContent(frame)) {
      accepted.extendNewestFrame(frame.endTick);
    } else {
      accepted.appendFrame(frame);
    }
    if (mayHaveCopies) {
      compareStoredCopies(frame.tick);
    }
  }

  /** Compares the copies that have waited for the newly accepted {@code tick}, and frees them. */
  private void compareStoredCopies(long tick) {
    mayHaveCopies = false;
    for (Publisher publisher : publishers) {
      if (publisher.copies.readFrame(tick, other)) {
        comparator.compareCopy(publisher, other);
      }
      publisher.copies.discardBefore(accepted.getEndTick());
      mayHaveCopies |= publisher.copies.getFrameCount() > 0;
    }
  }
}
