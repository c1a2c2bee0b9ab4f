package io.bumpless.gateway.sealing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the member that does not belong in the fast quorum: the one whose estimates usually reach
 * both others last, because it is far away, stalls or is down. A member compares only its two
 * peers, so its own stalls and its clock affect no result.
 */
final class MemberRanking {
  /** The weight of the newest tick in the moving averages. */
  private static final double TICK_WEIGHT = 1.0 / 32;

  /** The margin to one half keeps equally fast members from replacing each other. */
  private static final double MAX_SLOW_SHARE = 0.3;

  private final Members members;
  private final Map<String, @Nullable String> slowPeersByGateway = new HashMap<>();
  private List<String> gateways = List.of();

  /** For each of {@link #gateways}, the share of recent ticks in which it was the first peer. */
  private double[] firstShares = {};

  private long newestTick;

  MemberRanking(Members members) {
    this.members = members;
  }

  void recordEstimate(String peer, long tick) {
    if (tick <= newestTick) {
      return;
    }
    newestTick = tick;
    List<String> current = members.getCurrent().gateways();
    if (!current.equals(gateways)) {
      gateways = current;
      firstShares = current.stream().mapToDouble(_ -> 0.5).toArray();
    }
    for (int index = 0; index < firstShares.length; index++) {
      double sample = gateways.get(index).equals(peer) ? 1 : 0;
      firstShares[index] += TICK_WEIGHT * (sample - firstShares[index]);
    }
  }

  void addReport(String gateway, @Nullable String slowPeer) {
    slowPeersByGateway.put(gateway, slowPeer);
  }

  /** Returns the peer that is rarely the first, if there is one. */
  @Nullable String findSlowPeer() {
    for (int index = 0; index < firstShares.length; index++) {
      if (firstShares[index] < MAX_SLOW_SHARE
          && !gateways.get(index).equals(members.getOwnName())) {
        return gateways.get(index);
      }
    }
    return null;
  }

  /** Returns the result of {@link #findSlowPeer} if a majority of the members has the same. */
  @Nullable String findSlowMember() {
    String slowPeer = findSlowPeer();
    addReport(members.getOwnName(), slowPeer);
    return slowPeer != null
            && members.isMajority(gateway -> slowPeer.equals(slowPeersByGateway.get(gateway)))
        ? slowPeer
        : null;
  }
}
