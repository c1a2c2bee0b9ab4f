package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupConfiguration;
import io.bumpless.protocol.GroupMessage.PeerTiming;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of three members stays outside the fast quorum, from the members' timings. A tick
 * takes one round between the fast quorum, or two between the other members if one of it is late.
 * The choice minimizes the expected value of a power of that time.
 */
final class FastQuorumSelector {
  /** What a round takes besides the link delay. */
  private static final double ROUND_OVERHEAD_US = 1_000;

  /** Deadlines are missed in the tail, so a long tick counts more than in proportion. */
  private static final int COST_EXPONENT = 2;

  /** A fast quorum is replaced only by one that costs at most this share of its cost. */
  private static final double MAX_COST_RATIO = 0.85;

  private record Report(List<PeerTiming> timings, long expiryNs) {}

  private final Map<String, Report> reportsByGateway = new HashMap<>();

  void addReport(String gateway, List<PeerTiming> timings, long nowNs) {
    reportsByGateway.put(gateway, new Report(timings, nowNs + BacklogLimit.REPORT_TIMEOUT_NS));
  }

  /** Returns the member that should leave the fast quorum of {@code configuration}, if any. */
  @Nullable String findSlowMember(GroupConfiguration configuration, long nowNs) {
    reportsByGateway.values().removeIf(report -> report.expiryNs() <= nowNs);
    List<String> gateways = configuration.membership().gateways();
    List<String> pair = configuration.fastQuorum();
    if (gateways.size() != 3) {
      return null;
    }
    String third = gateways.stream().filter(each -> !pair.contains(each)).findAny().orElseThrow();
    double maxCost = MAX_COST_RATIO * estimateCost(pair.getFirst(), pair.getLast(), third);
    double withoutFirst = estimateCost(third, pair.getLast(), pair.getFirst());
    double withoutLast = estimateCost(pair.getFirst(), third, pair.getLast());
    if (Math.min(withoutFirst, withoutLast) >= maxCost) {
      return null;
    }
    return withoutFirst < withoutLast ? pair.getFirst() : pair.getLast();
  }

  /** Leaves out the ticks with two late members, which no fast quorum helps. */
  private double estimateCost(String first, String second, String slow) {
    double firstShare = findLateShare(first);
    double secondShare = findLateShare(second);
    double slowTimelyShare = 1 - findLateShare(slow);
    return (1 - firstShare) * (1 - secondShare) * getRoundsCost(1, first, second)
        + firstShare * (1 - secondShare) * slowTimelyShare * getRoundsCost(2, second, slow)
        + secondShare * (1 - firstShare) * slowTimelyShare * getRoundsCost(2, first, slow);
  }

  private double getRoundsCost(int roundCount, String first, String second) {
    long delayUs = Math.max(findDelayUs(first, second), findDelayUs(second, first));
    return Math.pow(roundCount * (delayUs + ROUND_OVERHEAD_US), COST_EXPONENT);
  }

  private long findDelayUs(String reporter, String gateway) {
    Report report = reportsByGateway.get(reporter);
    for (PeerTiming timing : report == null ? List.<PeerTiming>of() : report.timings()) {
      if (timing.gateway().equals(gateway)) {
        return timing.delayUs();
      }
    }
    return 0;
  }

  /** Takes the lowest report, because both peers seem late to a member that stalls itself. */
  private double findLateShare(String gateway) {
    int latePermille = 1000;
    for (Report report : reportsByGateway.values()) {
      for (PeerTiming timing : report.timings()) {
        if (timing.gateway().equals(gateway)) {
          latePermille = Math.min(latePermille, timing.latePermille());
        }
      }
    }
    return latePermille / 1000.0;
  }
}
