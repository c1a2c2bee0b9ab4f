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

  /** Added to half of the longest link delay. A shorter wait costs less than a second round. */
  private static final long MIN_TOLERANCE_NS = 3_000_000;

  /** A peer is silent once its estimate is this much overdue, and it lacks two ticks. */
  private static final long SILENCE_TIMEOUT_NS = 50_000_000;

  private static final class Peer {
    long endTick;

    /** The estimate that is being timed, and when it is late. */
    long awaitedEndTick;

    long dueNs;

    /** When the oldest estimate that is missing was late. */
    long oldestDueNs;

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
    long previousEndTick = ownEndTick;
    ownEndTick = endTick;
    long toleranceNs = MIN_TOLERANCE_NS + members.getMaxDelayNs() / 2;
    for (String gateway : members.getCurrent().gateways()) {
      if (!gateway.equals(members.getOwnName())) {
        Peer peer = getPeer(gateway);
        long dueNs = nowNs + members.getDelayNs(gateway) + toleranceNs;
        peer.oldestDueNs = peer.endTick >= previousEndTick ? dueNs : peer.oldestDueNs;
        awaitEstimate(peer, nowNs, dueNs);
      }
    }
  }

  void recordEstimate(String gateway, long endTick, long nowNs) {
    Peer peer = getPeer(gateway);
    if (peer.isAwaited() && endTick >= peer.awaitedEndTick) {
      peer.addSample(nowNs > peer.dueNs);
    }
    if (endTick > peer.endTick) {
      peer.endTick = endTick;
      peer.oldestDueNs = nowNs;
    }
  }

  /** A silent member is always late, so that it leaves the fast quorum at once. */
  List<PeerTiming> listTimings(long nowNs) {
    List<PeerTiming> timings = new ArrayList<>(2);
    List<String> gateways = members.getCurrent().gateways();
    for (String gateway : gateways) {
      if (gateways.contains(members.getOwnName()) && !gateway.equals(members.getOwnName())) {
        Peer peer = getPeer(gateway);
        int latePermille = isSilent(peer, nowNs) ? 1000 : (int) (1000 * peer.lateShare);
        timings.add(new PeerTiming(gateway, members.getDelayNs(gateway) / 1000, latePermille));
      }
    }
    return timings;
  }

  /**
   * Returns true if another member has sent no estimate of the last tick before {@code endTick}.
   */
  boolean hasMemberBefore(long endTick) {
    for (String gateway : members.getCurrent().gateways()) {
      if (!gateway.equals(members.getOwnName()) && getPeer(gateway).endTick < endTick) {
        return true;
      }
    }
    return false;
  }

  boolean hasSilentMember(long nowNs) {
    for (String gateway : members.getCurrent().gateways()) {
      if (!gateway.equals(members.getOwnName()) && isSilent(getPeer(gateway), nowNs)) {
        return true;
      }
    }
    return false;
  }

  private boolean isSilent(Peer peer, long nowNs) {
    return peer.endTick + 2 <= ownEndTick && nowNs > peer.oldestDueNs + SILENCE_TIMEOUT_NS;
  }

  private void awaitEstimate(Peer peer, long nowNs, long dueNs) {
    if (peer.isAwaited() && nowNs > peer.dueNs) {
      peer.addSample(true);
    }
    if (peer.endTick >= ownEndTick) {
      peer.addSample(false);
    } else if (!peer.isAwaited()) {
      peer.awaitedEndTick = ownEndTick;
      peer.dueNs = dueNs;
    }
  }

  private Peer getPeer(String gateway) {
    return peersByGateway.computeIfAbsent(gateway, _ -> new Peer());
  }
}
