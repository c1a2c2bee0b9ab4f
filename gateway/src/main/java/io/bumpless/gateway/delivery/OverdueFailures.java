package io.bumpless.gateway.delivery;

import io.bumpless.protocol.ResultPeerMessage.FetchedResults;

/**
 * Withholds one group's overdue failed commands until a peer has answered that it lacks their
 * results. A replay fails the steps of a lost state, whose real commands the peers may have
 * delivered while this gateway was down.
 */
final class OverdueFailures {
  /** The managers wait far longer for an absent gateway before they declare a state lost. */
  static final long MIN_AGE_US = 2_000_000;

  private final DeliveryContext context;
  private final int groupId;

  /** The ticks that the last answer did not supply. */
  private long confirmedFirstTick;

  private long confirmedEndTick;

  /** The first tick of the request that is outstanding, or -1. */
  private long requestedTick = -1;

  OverdueFailures(DeliveryContext context, int groupId) {
    this.context = context;
    this.groupId = groupId;
  }

  /**
   * Returns true if the failure of {@code tick} may be delivered. Otherwise it asks the peers for
   * the pending ticks from {@code firstTick} until before {@code endTick}.
   */
  boolean confirmFailure(long tick, long firstTick, long endTick) {
    if ((tick >= confirmedFirstTick && tick < confirmedEndTick)
        || !context.repairs().hasPeers(groupId)) {
      return true;
    }
    if (requestedTick < 0) {
      requestedTick = firstTick;
      context.repairs().requestFromAllPeers(groupId, firstTick, endTick);
    }
    return false;
  }

  /** Returns true if {@code reply} confirms failures. A later tick then needs another request. */
  boolean handleReply(FetchedResults reply) {
    if (reply.firstTick() != requestedTick) {
      return false;
    }
    long missingEndTick =
        reply.blocks().isEmpty() ? reply.endTick() : reply.blocks().getFirst().firstTick();
    if (missingEndTick <= Math.max(reply.firstTick(), confirmedEndTick)) {
      return false;
    }
    confirmedFirstTick = reply.firstTick();
    confirmedEndTick = missingEndTick;
    requestedTick = -1;
    return true;
  }

  /** Forgets the outstanding request, so that it is repeated. Returns false if there is none. */
  boolean cancelRequest() {
    boolean hasRequest = requestedTick >= 0;
    requestedTick = -1;
    return hasRequest;
  }
}
