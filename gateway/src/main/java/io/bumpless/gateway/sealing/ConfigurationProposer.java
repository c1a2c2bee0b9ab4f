package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GroupConfiguration;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.Membership;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the changes of a group's configuration: the members that the managers have planned, and
 * their fast quorum.
 */
final class ConfigurationProposer {
  /** A gateway is ready to be a member for this long after a heartbeat that showed it. */
  private static final long READINESS_TIMEOUT_NS = 300_000_000;

  private final String ownName;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final FastQuorumSelector selector = new FastQuorumSelector();
  private final Map<String, Long> readyUntilNsByGateway = new HashMap<>();
  private long nextSelectionTick;

  ConfigurationProposer(String ownName, DecidedLog decided, GroupTimeline timeline) {
    this.ownName = ownName;
    this.decided = decided;
    this.timeline = timeline;
  }

  /** A gateway is ready if it has recovered, and can catch up before a change takes effect. */
  void addReport(String gateway, GroupMessage.Progress progress, long nowNs) {
    selector.addReport(gateway, progress.peerTimings(), nowNs);
    long maxLagTicks = decided.getConfigurations().getWindowTicks() / 2;
    boolean isReady =
        progress.isRecovered() && progress.decidedEndTick() >= decided.getEndTick() - maxLagTicks;
    readyUntilNsByGateway.put(gateway, isReady ? nowNs + READINESS_TIMEOUT_NS : Long.MIN_VALUE);
  }

  /** Returns the change that the record of {@code tick} should carry, if any. */
  GroupConfiguration.@Nullable Change proposeChange(long tick, long nowNs) {
    GroupConfiguration newest = decided.getConfigurations().getNewest();
    Membership target = timeline.getPlan().targetMembership();
    if (target.version() > newest.membership().version()
        && mayChange(newest.membership(), target, nowNs)) {
      return new GroupConfiguration.Change(target, null);
    }
    // One change per window bounds the stored configurations.
    if (tick < Math.max(nextSelectionTick, newest.firstTick())) {
      return null;
    }
    nextSelectionTick = tick + decided.getConfigurations().getWindowTicks() / 4;
    String slowMember = selector.findSlowMember(newest, nowNs);
    return slowMember == null ? null : new GroupConfiguration.Change(null, slowMember);
  }

  /** A group does not shrink by a member that works, and that only the managers cannot reach. */
  private boolean mayChange(Membership current, Membership target, long nowNs) {
    return areReady(target, nowNs)
        && (target.gateways().size() >= current.gateways().size() || !areReady(current, nowNs));
  }

  private boolean areReady(Membership membership, long nowNs) {
    return membership.gateways().stream()
        .allMatch(
            gateway ->
                gateway.equals(ownName)
                    || readyUntilNsByGateway.getOrDefault(gateway, Long.MIN_VALUE) > nowNs);
  }
}
