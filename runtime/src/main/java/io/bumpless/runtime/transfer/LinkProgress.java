package io.bumpless.runtime.transfer;

import io.bumpless.runtime.Transport;

/** Tells a requester whether its link to one peer is still carrying a slow bulk message. */
public final class LinkProgress {
  private final Transport transport;
  private final String peer;
  private long lastProgress;

  public LinkProgress(Transport transport, String peer) {
    this.transport = transport;
    this.peer = peer;
    lastProgress = transport.getBulkProgress(peer);
  }

  /** Returns true if part of such a message has moved since the previous call. */
  public boolean checkProgress() {
    long previous = lastProgress;
    lastProgress = transport.getBulkProgress(peer);
    return lastProgress != previous;
  }
}
