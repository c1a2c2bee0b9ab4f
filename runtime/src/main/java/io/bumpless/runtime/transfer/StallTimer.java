package io.bumpless.runtime.transfer;

import io.bumpless.runtime.Transport;

/**
 * The timeout of the bulk requests to one peer. It does not run while the link is carrying a slow
 * message, which may be a request, its reply, or what is queued ahead of them.
 */
public final class StallTimer {
  /** Bounds how long other slow traffic can hide a lost request. */
  private static final long MAX_WAIT_NS = 120_000_000_000L;

  private final LinkProgress link;
  private final long timeoutNs;
  private long startNs;
  private long lastProgressNs;

  public StallTimer(Transport transport, String peer, long timeoutNs, long nowNs) {
    link = new LinkProgress(transport, peer);
    this.timeoutNs = timeoutNs;
    restart(nowNs);
  }

  /** Call it at each reply, and at a request if no other is outstanding. */
  public void restart(long nowNs) {
    var _ = link.checkProgress();
    startNs = nowNs;
    lastProgressNs = nowNs;
  }

  /** Returns true, and restarts, if nothing has moved for the timeout. */
  public boolean checkExpiry(long nowNs) {
    if (link.checkProgress() && nowNs - startNs < MAX_WAIT_NS) {
      lastProgressNs = nowNs;
    }
    boolean isExpired = nowNs - lastProgressNs >= timeoutNs;
    if (isExpired) {
      restart(nowNs);
    }
    return isExpired;
  }
}
