package io.bumpless.stream;

import io.bumpless.protocol.StreamRoute;

/**
 * Compares every copy of a subscription's frames with the accepted one, whether it came earlier or
 * later. A frame that was trusted alone may be the wrong one, so a difference is reported once
 * either side has a quorum.
 */
final class CopyComparator {
  /** Learns of the copies that differ from those of a quorum. */
  interface Listener {
    /** The {@code wrong} frame of {@code publisher} differs from the {@code right} one. */
    void handleOutvoted(Publisher publisher, Frame wrong, Frame right);
  }

  private final FrameLog accepted;
  private final Listener listener;
  private final Frame acceptedView;
  private final Frame differingView;
  private StreamRoute route;
  private Publisher[] publishers = {};

  /** No publisher has a differing copy of this tick or a later one. */
  private long differingEndTick;

  CopyComparator(StreamRoute route, FrameLog accepted, FrameViews views, Listener listener) {
    this.route = route;
    this.accepted = accepted;
    this.listener = listener;
    acceptedView = views.accepted();
    differingView = views.differing();
  }

  void setPublishers(StreamRoute newRoute, Publisher[] newPublishers) {
    route = newRoute;
    publishers = newPublishers;
  }

  /**
   * Compares {@code copy} with the accepted frame of its first tick. Returns false if it differs,
   * and true if it is equal or that frame is no longer retained.
   */
  boolean compareCopy(Publisher publisher, Frame copy) {
    if (!accepted.readFrame(copy.tick, acceptedView)) {
      return true;
    }
    boolean isEqual = copy.hasSameContent(acceptedView);
    if (isEqual) {
      publisher.recordEqualCopy(copy.tick, Math.min(copy.endTick, acceptedView.endTick));
    } else {
      publisher.recordDifferingCopy(copy, accepted.getFirstTick());
      differingEndTick = Math.max(differingEndTick, copy.endTick);
    }
    for (int index = 0; copy.tick < differingEndTick && index < publishers.length; index++) {
      if (publishers[index].differingCopies.readFrame(copy.tick, differingView)) {
        resolveDifference(publishers[index]);
      }
    }
    return isEqual;
  }

  /**
   * Outvotes {@code differingPublisher}, or the senders of the accepted frame, if a quorum allows
   * it.
   */
  private void resolveDifference(Publisher differingPublisher) {
    long tick = differingView.tick;
    long acceptedVoteMask = 0;
    long differingVoteMask = 0;
    Frame otherView = new Frame();
    for (Publisher voter : publishers) {
      if (voter.hasEqualCopy(tick)) {
        acceptedVoteMask |= voter.voteMask;
      } else if (voter.differingCopies.readFrame(tick, otherView)
          && otherView.hasSameContent(differingView)) {
        differingVoteMask |= voter.voteMask;
      }
    }
    if (route.isQuorum(acceptedVoteMask)) {
      listener.handleOutvoted(differingPublisher, differingView, acceptedView);
      differingPublisher.forgetCopies();
    } else if (route.isQuorum(differingVoteMask)) {
      for (Publisher voter : publishers) {
        if (voter.hasEqualCopy(tick)) {
          listener.handleOutvoted(voter, acceptedView, differingView);
          voter.forgetCopies();
        }
      }
    }
  }
}
