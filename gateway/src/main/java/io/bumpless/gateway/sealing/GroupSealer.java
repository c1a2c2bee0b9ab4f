package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.GatewaySettings;
import io.bumpless.gateway.delivery.SealedTick;
import io.bumpless.gateway.delivery.Sealer;
import io.bumpless.gateway.delivery.SubstationProbe;
import io.bumpless.model.Value;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayPeerMessage;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.StreamReport;
import io.bumpless.runtime.Environment;
import io.bumpless.stream.StreamHub;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Seals the ticks of every group on this gateway. The groups share one log, so one fsync serves
 * them all.
 */
public final class GroupSealer implements Sealer {
  private static final long HEARTBEAT_INTERVAL_NS = 100_000_000;
  private static final long TRUNCATION_INTERVAL_NS = 2_000_000_000;

  /** Timeouts this close together share one timer. */
  private static final long WAKE_TOLERANCE_NS = 500_000;

  private final SealingContext context;
  private final Int2ObjectHashMap<GroupMember> groups = new Int2ObjectHashMap<>();
  private final SignalSealer signals;
  private final Queue<GroupMember> pollQueue = new ArrayDeque<>();
  private final NavigableSet<Long> wakeTimesNs = new TreeSet<>();
  private Map<Integer, StoredGroup> storedGroups = new HashMap<>();
  private long nextHeartbeatNs;
  private boolean hasStatusChange;

  public GroupSealer(
      Environment environment, StreamHub hub, GatewaySettings settings, SubstationProbe probe) {
    SealLog sealLog = new SealLog(environment, settings);
    signals = new SignalSealer(environment.transport(), groups::get);
    context =
        new SealingContext(
            environment,
            hub,
            new PeerLinks(environment, new PeerReceiver()),
            sealLog,
            new LogSpace(environment.scheduler(), sealLog, settings),
            new InputBudget(),
            new ExpiryClock(),
            new HashMap<>(),
            new SealingCounters(),
            probe,
            () -> hasStatusChange = true);
  }

  /** Replays the seal log. Blocks on storage. */
  public void start() throws IOException {
    storedGroups = context.sealLog().open();
    storedGroups.keySet().forEach(context.links()::addKnownGroup);
    context
        .environment()
        .scheduler()
        .scheduleRepeating(
            TRUNCATION_INTERVAL_NS, () -> context.logSpace().reclaimSpace(groups.values()));
  }

  public void applyAssignment(GatewayAssignment assignment) {
    context.gatewaysByGroup().clear();
    for (GatewayAssignment.GroupLocation location : assignment.directory()) {
      context.gatewaysByGroup().put(location.groupId(), location.gateways());
      context.links().addKnownGroup(location.groupId());
    }
    for (GatewayAssignment.EndedGroup ended : assignment.endedGroups()) {
      context.links().addKnownGroup(ended.groupId());
    }
    Set<Integer> retiredGroupIds = new TreeSet<>(groups.keySet());
    for (GatewayAssignment.GroupPlan plan : assignment.groups()) {
      context.links().addKnownGroup(plan.groupId());
      if (!retiredGroupIds.remove(plan.groupId())) {
        StoredGroup stored =
            storedGroups.getOrDefault(plan.groupId(), new StoredGroup(plan.groupId()));
        groups.put(plan.groupId(), new GroupMember(plan, stored, context, pollQueue::add));
        nextHeartbeatNs = Long.MIN_VALUE;
      }
      getGroup(plan.groupId()).applyPlan(plan, assignment.latestEpoch());
    }
    for (int groupId : retiredGroupIds) {
      requireNonNull(groups.remove(groupId)).close();
      signals.discardOffers(groupId);
    }
    // An assignment is fsynced before its groups log anything, so the other groups are retired.
    storedGroups.clear();
  }

  public void handlePeerMessage(String peer, GatewayPeerMessage message) {
    context.links().handleMessage(peer, message);
  }

  /** Takes the wall clock of {@code node}, which is a worker or the leading manager. */
  public void addReferenceTime(String node, long unixUs) {
    context
        .expiryClock()
        .addReference(node, unixUs, context.environment().clock().getMonotonicNs());
  }

  /** Lets the hosted groups vote without recovery, if this process is {@code incarnation}. */
  public void trustDisk(long incarnation) {
    if (incarnation == getIncarnation()) {
      groups.values().forEach(GroupMember::trustDisk);
    }
  }

  public void handleActivate(GatewayCommand.Activate request) {
    GroupMember group = groups.get(request.decidingGroupId());
    if (group != null) {
      group.handleActivate(request);
    }
  }

  public void handleOffers(String manager, GatewayCommand.OfferSignal command) {
    signals.handleOffers(manager, command);
  }

  /** Advances the groups that had events, and passes those with new ticks to {@code onNewTicks}. */
  public void finishTurn(IntConsumer onNewTicks) {
    long wakeNs = Long.MAX_VALUE;
    for (int count = pollQueue.size(); count > 0; count--) {
      GroupMember group = pollQueue.remove();
      if (groups.get(group.getGroupId()) == group) {
        group.poll();
        wakeNs = Math.min(wakeNs, group.getNextPollNs());
        if (group.takeNewTicks()) {
          onNewTicks.accept(group.getGroupId());
          signals.answerOffers(group.getGroupId());
        }
      }
    }
    long nowNs = context.environment().clock().getMonotonicNs();
    // A heartbeat waits up to one interval for a batch in which it needs no packet of its own.
    if (nowNs
        >= nextHeartbeatNs + (context.links().hasUnsentMessages() ? 0 : HEARTBEAT_INTERVAL_NS)) {
      nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
      groups.values().forEach(GroupMember::sendHeartbeat);
      context.links().probeUnknownPeers();
    }
    scheduleWake(wakeNs, nowNs);
    context.links().flush();
    context.sealLog().flush();
  }

  public boolean hasPendingWork() {
    return !pollQueue.isEmpty();
  }

  /**
   * Returns true once after a group has sealed an activation tick, or this gateway has become its
   * voter.
   */
  public boolean takeStatusChange() {
    boolean hadStatusChange = hasStatusChange;
    hasStatusChange = false;
    return hadStatusChange;
  }

  /** Describes a hosted group, together with what delivery knows of it. */
  public GatewayReport.GroupStatus getStatus(
      int groupId, long resultTick, GatewayReport.CycleStatistics cycles) {
    GroupMember group = getGroup(groupId);
    DecidedLog decided = group.getDecidedLog();
    return new GatewayReport.GroupStatus(
        groupId,
        group.isVoter(),
        group.getDurableMembershipVersion(),
        decided.getEndTick() - 1,
        group.getTimeline().listUnappliedEpochs(),
        resultTick,
        group.getRefusal(),
        group.listLaggingMembers(),
        group.listLateProducers(),
        cycles);
  }

  /**
   * Returns the last value that this gateway has offered to each delayed input of a hosted group.
   */
  public List<StreamReport.Delivery> listDeliveries(int groupId) {
    return getGroup(groupId).getDelayedInputs().listDeliveries();
  }

  public long getIncarnation() {
    return context.links().getIncarnation();
  }

  public long getRetainedBytes() {
    return context.sealLog().getSizeBytes();
  }

  @Override
  public InputArchive getInputHistory() {
    return context.sealLog().getArchive();
  }

  public SealingCounters getCounters() {
    return context.counters();
  }

  @Override
  public void submitInput(int groupId, String substation, long tick, Value payload) {
    GroupMember group = groups.get(groupId);
    if (group != null) {
      group.submitInput(substation, tick, payload);
    }
  }

  @Override
  public void recordHeartbeat(int groupId, String substation) {
    GroupMember group = groups.get(groupId);
    if (group != null) {
      group.recordHeartbeat(substation);
    }
  }

  @Override
  public void setBacklog(int groupId, long tickCount) {
    getGroup(groupId).setBacklog(tickCount);
  }

  @Override
  public void setStalledSubstations(int groupId, List<Integer> inputStreamIds) {
    getGroup(groupId).setStalledSubstations(inputStreamIds);
  }

  @Override
  public void setOnTimeSubstations(int groupId, List<Integer> inputStreamIds) {
    getGroup(groupId).setOnTimeSubstations(inputStreamIds);
  }

  @Override
  public long getFirstTick(int groupId) {
    return getGroup(groupId).getTimeline().getFirstTick();
  }

  @Override
  public long getEmptyEndTick(int groupId, long tick) {
    return Math.min(
        getReleasedEndTick(groupId), getGroup(groupId).getDecidedLog().getEmptyEndTick(tick));
  }

  @Override
  public long getReleasedEndTick(int groupId) {
    return getGroup(groupId).getTimeline().getReleasedEndTick();
  }

  @Override
  public @Nullable SealedTick readTick(int groupId, long tick) {
    GroupMember group = getGroup(groupId);
    SealRecord sealed =
        tick < group.getTimeline().getFirstTick() ? null : group.getDecidedLog().read(tick);
    if (sealed == null) {
      return null;
    }
    GroupRevision revision =
        group.getTimeline().findRevision(group.getDecidedLog().getEpochAt(tick));
    return new TickView(
        sealed, revision == null ? null : group.getDelayedInputs().resolveRates(revision));
  }

  private void scheduleWake(long wakeNs, long nowNs) {
    if (wakeNs != Long.MAX_VALUE
        && (wakeTimesNs.isEmpty() || wakeNs < wakeTimesNs.first() - WAKE_TOLERANCE_NS)) {
      wakeTimesNs.add(wakeNs);
      context.environment().scheduler().schedule(wakeNs - nowNs, () -> wakeGroups(wakeNs));
    }
  }

  private void wakeGroups(long wakeNs) {
    wakeTimesNs.remove(wakeNs);
    long nowNs = context.environment().clock().getMonotonicNs();
    long nextWakeNs = Long.MAX_VALUE;
    for (GroupMember group : groups.values()) {
      if (group.getNextPollNs() <= Math.max(nowNs, wakeNs)) {
        group.requestPoll();
      } else {
        nextWakeNs = Math.min(nextWakeNs, group.getNextPollNs());
      }
    }
    scheduleWake(nextWakeNs, nowNs);
  }

  private GroupMember getGroup(int groupId) {
    return requireNonNull(groups.get(groupId));
  }

  private record TickView(SealRecord sealed, @Nullable GroupRevision revision)
      implements SealedTick {
    @Override
    public @Nullable GroupRevision getRevision() {
      return revision;
    }

    @Override
    public void readInput(int index, Value target) {
      sealed.readInput(requireNonNull(revision).substations().get(index).inputStreamId(), target);
    }

    @Override
    public boolean isLinkPresent(int index) {
      return sealed.hasInput(requireNonNull(revision).delayedLinks().get(index).sealedStreamId());
    }
  }

  private final class PeerReceiver implements PeerLinks.Receiver {
    @Override
    public void handleGroupMessage(String peer, int groupId, GroupMessage message) {
      GroupMember group = groups.get(groupId);
      if (group != null) {
        group.handleMessage(peer, message);
      } else if (message instanceof GroupMessage.Recover) {
        context.links().announceUnknownGroup(peer, groupId);
      }
    }

    @Override
    public void handlePeerRestart(String peer) {
      groups.values().forEach(group -> group.handlePeerRestart(peer));
    }
  }
}
