package io.bumpless.gateway.delivery;

import io.bumpless.stream.Subscription;
import java.util.function.ToLongFunction;

/** The feeds that one subscription supplies. A frame makes the gateway visit only these. */
final class FeedGroup {
  final Subscription subscription;
  final CommandFeed[] feeds;

  /** No feed needs a frame before this tick. */
  final long minResumeTick;

  /** The tick before which every feed has delivered its commands. */
  long deliveredEndTick;

  FeedGroup(Subscription subscription, CommandFeed[] feeds) {
    this.subscription = subscription;
    this.feeds = feeds;
    minResumeTick = findMinTick(CommandFeed::getResumeTick);
    deliveredEndTick = findMinTick(feed -> feed.nextTick);
  }

  /** Returns the lowest result of {@code getTick} among the feeds. */
  long findMinTick(ToLongFunction<CommandFeed> getTick) {
    long minTick = Long.MAX_VALUE;
    for (CommandFeed feed : feeds) {
      minTick = Math.min(minTick, getTick.applyAsLong(feed));
    }
    return minTick;
  }
}
