package io.bumpless.stream;

import org.jspecify.annotations.Nullable;

/** Chooses the publisher that replays a subscription's entries, so that the others stay live. */
final class ReplayerSelector {
  /** Sweeps for which a replay may deliver nothing before another publisher is asked too. */
  private static final int REPLAY_TIMEOUT_SWEEPS = 15;

  /** The publisher that was last asked for a replay, or that is computing the next entry. */
  private @Nullable Upstream replayer;

  /** Publishers take turns, because one may be unable to rewind. */
  private int nextIndex;

  private int sweepCount;
  private long awaitedTick;

  /** Returns the publisher to ask for {@code tick}, or null while one may be computing it. */
  @Nullable Upstream selectReplayer(Upstream[] upstreams, long tick) {
    for (int count = 0; replayer == null && count < upstreams.length; count++) {
      nextIndex %= upstreams.length;
      Upstream upstream = upstreams[nextIndex++];
      if (upstream.retainedTick > tick) {
        replayer = upstream;
        sweepCount = 0;
      }
    }
    return replayer != null && replayer.retainedTick > tick ? replayer : null;
  }

  /** Gives {@code upstream} one timeout to compute {@code tick}, before another one replays it. */
  void awaitEntry(Upstream upstream, long tick) {
    if (tick != awaitedTick) {
      awaitedTick = tick;
      replayer = upstream;
      sweepCount = 0;
    }
  }

  void sweep() {
    if (replayer != null && ++sweepCount > REPLAY_TIMEOUT_SWEEPS) {
      replayer = null;
    }
  }
}
