package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.Membership;
import java.util.List;
import java.util.function.Predicate;

/**
 * The gateways of one group. Its hosts, which the plan names, exchange heartbeats and decisions.
 * Its members, which the seal records name, also vote.
 */
final class Members {
  /** A link that is slower than this fraction of the deadline is not worth waiting for. */
  private static final int MAX_DELAYS_PER_DEADLINE = 4;

  private final int groupId;
  private final String ownName;
  private final PeerLinks links;
  private final DecidedLog decided;
  private final GroupTimeline timeline;

  Members(DecidedLog decided, GroupTimeline timeline, SealingContext context) {
    this.decided = decided;
    this.timeline = timeline;
    groupId = timeline.getPlan().groupId();
    ownName = context.environment().nodeName();
    links = context.links();
  }

  String getOwnName() {
    return ownName;
  }

  List<String> getHosts() {
    return timeline.getPlan().gateways();
  }

  Membership getMembershipAt(long tick) {
    return decided.getConfigurations().getAt(tick).membership();
  }

  /** Returns the members of the oldest undecided tick. */
  Membership getCurrent() {
    return getMembershipAt(decided.getEndTick());
  }

  /** Returns true if a majority of the current members satisfies {@code condition}. */
  boolean isMajority(Predicate<String> condition) {
    Membership current = getCurrent();
    int count = 0;
    for (String gateway : current.gateways()) {
      count += condition.test(gateway) ? 1 : 0;
    }
    return current.isMajority(count);
  }

  /** Returns the one-way delay to {@code gateway} that this member allows for. */
  long getDelayNs(String gateway) {
    return gateway.equals(ownName)
        ? 0
        : Math.min(
            links.getDelayNs(gateway),
            1000 * timeline.getTiming().deadlineUs() / MAX_DELAYS_PER_DEADLINE);
  }

  /** Returns the longest {@link #getDelayNs} of the current members. */
  long getMaxDelayNs() {
    long delayNs = 0;
    for (String gateway : getCurrent().gateways()) {
      delayNs = Math.max(delayNs, getDelayNs(gateway));
    }
    return delayNs;
  }

  void send(String gateway, GroupMessage message) {
    links.send(gateway, groupId, message);
  }

  void sendToMembers(long tick, GroupMessage message) {
    for (String gateway : getMembershipAt(tick).gateways()) {
      if (!gateway.equals(ownName)) {
        send(gateway, message);
      }
    }
  }

  /** Sends to the other hosts, and to members of which this gateway's plan is not aware yet. */
  void sendToHosts(GroupMessage message) {
    for (String gateway : getHosts()) {
      if (!gateway.equals(ownName)) {
        send(gateway, message);
      }
    }
    Membership newest = decided.getConfigurations().getNewest().membership();
    if (newest.version() > timeline.getPlan().targetMembership().version()) {
      for (String gateway : newest.gateways()) {
        if (!getHosts().contains(gateway)) {
          send(gateway, message);
        }
      }
    }
  }
}
