package io.bumpless.gateway.sealing;

import static io.bumpless.protocol.GroupConfiguration.NO_SENDER;

import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.GroupConfiguration;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.Membership;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the changes of a group's configuration: the members that the managers have planned, and
 * the senders that this member hears.
 */
final class ConfigurationProposer {
  /** A gateway is ready to be a member for this long after a heartbeat that showed it. */
  private static final long READINESS_TIMEOUT_NS = 300_000_000;

  private final String ownName;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final InputSources sources;
  private final DelayedInputs delayedInputs;
  private final Map<String, Long> readyUntilNsByGateway = new HashMap<>();
  private long nextSenderCheckTick;

  ConfigurationProposer(
      String ownName,
      DecidedLog decided,
      GroupTimeline timeline,
      InputSources sources,
      DelayedInputs delayedInputs) {
    this.ownName = ownName;
    this.decided = decided;
    this.timeline = timeline;
    this.sources = sources;
    this.delayedInputs = delayedInputs;
  }

  /** A gateway is ready if it has recovered, and can catch up before a change takes effect. */
  void addReport(String gateway, GroupMessage.Progress progress, long nowNs) {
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
      return SealRecords.createChange(target, new TreeMap<>());
    }
    // One change per window bounds the stored configurations if members hear different senders.
    if (tick < Math.max(nextSenderCheckTick, newest.firstTick())) {
      return null;
    }
    nextSenderCheckTick = tick + decided.getConfigurations().getWindowTicks();
    SortedMap<Integer, Long> senders = chooseSenders(newest, tick);
    senders.entrySet().removeIf(entry -> entry.getValue() == newest.getSender(entry.getKey()));
    return senders.isEmpty() ? null : SealRecords.createChange(null, senders);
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

  private SortedMap<Integer, Long> chooseSenders(GroupConfiguration newest, long tick) {
    SortedMap<Integer, Long> senders = new TreeMap<>();
    GroupRevision revision = timeline.findRevision(decided.getEpochAt(tick));
    if (revision == null) {
      return senders;
    }
    for (int streamId : newest.streamIds()) {
      senders.put(streamId, NO_SENDER);
    }
    for (SubstationPlan substation : revision.substations()) {
      int streamId = substation.inputStreamId();
      senders.put(streamId, sources.chooseSender(substation, newest.getSender(streamId)));
    }
    for (DelayedLink link : revision.delayedLinks()) {
      senders.put(link.sealedStreamId(), delayedInputs.getSender(link));
    }
    return senders;
  }
}
