package io.bumpless.stream;

/** Temporary views. The subscriptions of one node share them, so that they stay in the cache. */
record FrameViews(Frame candidate, Frame other, Frame disputed, Frame accepted, Frame differing) {
  FrameViews() {
    this(new Frame(), new Frame(), new Frame(), new Frame(), new Frame());
  }
}
