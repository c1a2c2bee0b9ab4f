package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupMessage.PeerTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures how often each peer sends its first estimate of a tick later than this member. */
final class PeerLateness {
  /** The weight of the newest tick in the moving average. */
  private static final double TICK_WEIGHT = 1.0 / 64;

  private static final long TOLERANCE_NS = 3_000_000;

  private static final class Peer {
    long endTick;

    /** The estimate that is being timed, and when it is late. */
    long awaitedEndTick;

    long dueNs;
    double lateShare;

    boolean isAwaited() {
      return endTick < awaitedEndTick;
    }

    void addSample(boolean isLate) {
      lateShare += TICK_WEIGHT * ((isLate ? 1 : 0) - lateShare);
      awaitedEndTick = 0;
    }
  }

  private final Members members;
  private final Map<String, Peer> peersByGateway = new HashMap<>();
  private long ownEndTick;

  PeerLateness(Members members) {
    this.members = members;
  }

  /** Notes that this member has sent its estimates of the ticks before {@code endTick}. */
  void recordOwnEstimate(long endTick, long nowNs) {
    if (endTick == ownEndTick) {
      return;
    }
    ownEndTick = endTick;
    for (String gateway : members.getCurrent().gateways()) {
      if (!gateway.equals(members.getOwnName())) {
        awaitEstimate(getPeer(gateway), nowNs, members.getDelayNs(gateway));
      }
    }
  }

  void recordEstimate(String gateway, long endTick, long nowNs) {
    Peer peer = getPeer(gateway);
    if (peer.isAwaited() && endTick >= peer.awaitedEndTick) {
      peer.addSample(nowNs > peer.dueNs);
    }
    peer.endTick = Math.max(peer.endTick, endTick);
  }

  List<PeerTiming> listTimings() {
    List<PeerTiming> timings = new ArrayList<>(2);
    List<String> gateways = members.getCurrent().gateways();
    for (String gateway : gateways) {
      if (gateways.contains(members.getOwnName()) && !gateway.equals(members.getOwnName())) {
        int latePermille = (int) (1000 * getPeer(gateway).lateShare);
        timings.add(new PeerTiming(gateway, members.getDelayNs(gateway) / 1000, latePermille));
      }
    }
    return timings;
  }

  private void awaitEstimate(Peer peer, long nowNs, long delayNs) {
    if (peer.isAwaited() && nowNs > peer.dueNs) {
      peer.addSample(true);
    }
    if (peer.endTick >= ownEndTick) {
      peer.addSample(false);
    } else if (!peer.isAwaited()) {
      peer.awaitedEndTick = ownEndTick;
      peer.dueNs = nowNs + delayNs + TOLERANCE_NS;
    }
  }

  private Peer getPeer(String gateway) {
    return peersByGateway.computeIfAbsent(gateway, _ -> new Peer());
  }
}
