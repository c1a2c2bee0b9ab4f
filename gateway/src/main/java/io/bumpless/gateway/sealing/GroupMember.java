package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.ActivationState;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.StreamReport;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;

/**
 * This gateway's member of one input group. It routes messages to the group's parts and drives
 * their timers.
 */
final class GroupMember implements Proposer.Host {
  /** A takeover waits this fraction of the deadline per member ahead of it. */
  private static final int STAGGERS_PER_DEADLINE = 8;

  private final int groupId;
  private final Clock clock;
  private final Tracer tracer;
  private final SealLog sealLog;
  private final InputAdmission admission;
  private final MemberTime time;
  private final VoteLagMonitor voteLags;
  private final StalledLinks stalledLinks = new StalledLinks();
  private final Consumer<GroupMember> pollQueue;
  private final Members members;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final InputCollector collector;
  private final DelayedInputs delayedInputs;
  private final Acceptor acceptor;
  private final Proposer proposer;
  private final VoterRecovery recovery;
  private final DecisionFetcher fetcher;
  private final ActivationParticipant activation;
  private final SealedStreams streams;

  /** The input streams of each substation: one, or two while its name is being reused. */
  private final Map<String, IntArrayList> streamIdsBySubstation = new HashMap<>();

  private ActivationState announcedState;
  private long linksCheckedEndTick;
  private long nextPollNs;
  private boolean isPollRequested;
  private boolean hasNewTicks;

  GroupMember(
      GatewayAssignment.GroupPlan plan,
      StoredGroup stored,
      SealingContext context,
      Consumer<GroupMember> pollQueue) {
    this.groupId = plan.groupId();
    this.clock = context.environment().clock();
    this.tracer = context.environment().tracer();
    this.sealLog = context.sealLog();
    this.pollQueue = pollQueue;
    members = new Members(plan, context.environment().nodeName(), context.links());
    decided = new DecidedLog(stored, plan.firstTick(), context, this::handleLoadedRecords);
    if (members.getCount() == 1) {
      sealLog.getIntegrity().checkComplete(plan, decided.getEndTick());
    }
    timeline = new GroupTimeline(plan, decided);
    admission = new InputAdmission(members, decided, context);
    voteLags = new VoteLagMonitor(members.getCount());
    time = new MemberTime(members, decided, context);
    collector = new InputCollector(members, context.inputBudget(), stalledLinks, this::isComplete);
    delayedInputs = new DelayedInputs(groupId, context, collector, this::requestPoll);
    acceptor = new Acceptor(members, sealLog, decided, stored);
    proposer = new Proposer(members, acceptor, decided, this, context.counters());
    recovery = new VoterRecovery(members, acceptor, decided, context);
    fetcher = new DecisionFetcher(members, decided);
    activation = new ActivationParticipant(groupId, decided, context);
    streams = new SealedStreams(context.hub(), tracer, decided, timeline);
    announcedState = decided.getState();
  }

  void applyPlan(GatewayAssignment.GroupPlan plan, long latestEpoch) {
    timeline.applyPlan(plan, latestEpoch);
    streams.applyRevisions(plan.revisions());
    delayedInputs.applyRevisions(plan.revisions());
    streamIdsBySubstation.clear();
    for (GroupRevision revision : plan.revisions()) {
      for (SubstationPlan substation : revision.substations()) {
        IntArrayList streamIds =
            streamIdsBySubstation.computeIfAbsent(
                substation.name().intern(), _ -> new IntArrayList());
        if (!streamIds.containsInt(substation.inputStreamId())) {
          streamIds.addInt(substation.inputStreamId());
        }
      }
    }
    requestPoll();
  }

  void close() {
    collector.discardAll();
    streams.applyRevisions(List.of());
    delayedInputs.applyRevisions(List.of());
  }

  void submitInput(String substation, long tick, Value payload) {
    IntArrayList streamIds = streamIdsBySubstation.get(substation);
    for (int index = 0; streamIds != null && index < streamIds.size(); index++) {
      collector.storeInput(tick, streamIds.getInt(index), payload);
    }
    tracer.recordLatest(EventKind.INPUT_RECEIVED, groupId, tick, substation);
    time.recordInput(tick);
    requestPoll();
  }

  void handleMessage(String gateway, GroupMessage message) {
    int sender = members.getIndex(gateway);
    proposer.recordMessage(sender);
    switch (message) {
      case GroupMessage.Accept accept -> handleAccept(sender, accept);
      case GroupMessage.Accepted vote -> countVote(sender, vote);
      case GroupMessage.Progress progress -> handleProgress(sender, progress);
      case GroupMessage.Prepare prepare -> handlePrepare(sender, prepare);
      case GroupMessage.Promise promise -> proposer.handlePromise(sender, promise);
      case GroupMessage.InputsExpired report -> collector.addReport(sender, report);
      case GroupMessage.FetchDecided fetch -> fetcher.handleFetch(sender, fetch.firstTick());
      case GroupMessage.Decided reply ->
          fetcher.handleDecided(sender, reply, clock.getMonotonicNs());
      case GroupMessage.Recover _ -> recovery.handleRecover(sender);
      case GroupMessage.AcceptorState state -> recovery.handleState(sender, state);
      case GroupMessage.RequestVote request -> activation.handleRequestVote(request.attempt());
      case GroupMessage.Vote vote -> activation.handleVote(gateway, vote);
      case GroupMessage.Resolve resolve -> activation.handleResolve(resolve.outcome());
      case GroupMessage.ForwardActivate forward -> activation.handleActivate(forward.request());
    }
    requestPoll();
  }

  void handleActivate(GatewayCommand.Activate request) {
    activation.handleActivate(request);
  }

  void setBacklog(long tickCount) {
    if (admission.setBacklog(tickCount, timeline.getTiming())) {
      sendProgress();
      requestPoll();
    }
  }

  void setStalledSubstations(List<Integer> inputStreamIds) {
    admission.setStalledSubstations(inputStreamIds);
  }

  void setPunctualSubstations(List<Integer> inputStreamIds) {
    admission.setPunctualSubstations(inputStreamIds);
  }

  void handlePeerRestart(String gateway) {
    int memberIndex = members.getIndex(gateway);
    if (memberIndex >= 0 && memberIndex != members.getOwnIndex()) {
      acceptor.discardVotes(memberIndex);
      proposer.discardPromise(memberIndex);
      recovery.discardState(memberIndex);
      collector.discardReport(memberIndex);
    }
  }

  /** Repeats the messages whose loss would otherwise go unnoticed. */
  void sendHeartbeat() {
    sendProgress();
    recovery.requestStates();
    activation.announceOpenAttempt();
    activation
        .findPendingRequest()
        .map(GroupMessage.ForwardActivate::new)
        .ifPresent(members::sendToPeers);
  }

  /** Returns the monotonic time at which something is due, if no event comes before. */
  long getNextPollNs() {
    return nextPollNs;
  }

  /** Does whatever is due. */
  void poll() {
    isPollRequested = false;
    acceptor.learnDecisions();
    recordSealedLinks();
    hasNewTicks |= streams.publishReleasedTicks();
    if (!decided.getState().equals(announcedState)) {
      activation.announceChange(announcedState);
      announcedState = decided.getState();
    }
    Timing timing = timeline.getTiming();
    long nowNs = clock.getMonotonicNs();
    long unixUs = clock.getUnixUs();
    long expiryUs = time.advanceClock(timing, unixUs, nowNs);
    long expiredEndTick = timing.getTickAt(expiryUs - timing.inputWaitUs()) + 1;
    // The expiry of a decided tick changes nothing.
    long expiringTick = Math.clamp(decided.getEndTick(), expiredEndTick, expiredEndTick + 1);
    nextPollNs = nowNs + 1000 * (timing.getStartUs(expiringTick) + timing.inputWaitUs() - expiryUs);
    voteLags.recordDecisions(decided.getEndTick(), nowNs);
    collector.setTiming(timing);
    collector.advance(decided.getEndTick(), time.getClockTick(), expiredEndTick);
    if (!recovery.isVoter()) {
      recovery.finishIfComplete(this::requestPoll);
      return;
    }
    collector.reportExpiredTicks();
    boolean isOverdue =
        expiryUs > timing.getStartUs(decided.getEndTick()) + 2 * timing.deadlineUs();
    long staggerNs = 1000 * timing.deadlineUs() / STAGGERS_PER_DEADLINE;
    nextPollNs = Math.min(nextPollNs, proposer.poll(nowNs, staggerNs, isOverdue));
  }

  /** Returns true once after ticks were released, or loaded from disk. */
  boolean takeNewTicks() {
    boolean hadNewTicks = hasNewTicks;
    hasNewTicks = false;
    return hadNewTicks;
  }

  /**
   * Discards the ticks up to the cut, and logs again what must outlive the older entries.
   *
   * @return the lowest log position that this group still needs
   */
  long checkpoint() {
    long basePosition = decided.discardBefore(timeline.getFirstTick());
    sealLog.append(new SealLogEntry.Promised(groupId, acceptor.getPromise()));
    return Math.min(basePosition, acceptor.getOldestPosition());
  }

  @Override
  public void requestPoll() {
    if (!isPollRequested) {
      isPollRequested = true;
      pollQueue.accept(this);
    }
  }

  @Override
  public boolean isProposable(long tick) {
    return collector.isExpiredAtMajority(tick)
        || (!time.isTooEarly(tick, timeline.getTiming()) && isComplete(tick));
  }

  @Override
  public boolean isCollecting(long tick) {
    return time.haveInputsReached(tick) && !collector.getInputs(tick).isEmpty();
  }

  @Override
  public long findEmptyEndTick(long tick) {
    return collector.findEmptyEndTick(tick);
  }

  @Override
  public void sendProgress() {
    members.sendToPeers(createProgress());
  }

  @Override
  public SealRecord createRecord(long tick, boolean isLast) {
    tracer.recordEvent(
        isComplete(tick) ? EventKind.PROPOSED : EventKind.PROPOSED_INCOMPLETE, groupId, tick);
    ActivationAttempt.Outcome outcome = isLast ? activation.proposeOutcome(tick) : null;
    ActivationAttempt attempt =
        isLast
            ? activation.proposeAttempt(
                tick, timeline.getTiming(), this::estimatePresentTick, outcome)
            : null;
    return admission
        .selectAcceptedInputs(collector.getInputs(tick))
        .createRecord(tick, outcome, attempt);
  }

  @Override
  public void acceptLocally(GroupMessage.Accept request) {
    traceVoteStart(members.getOwnIndex(), request);
    acceptor.accept(request, this::castVote);
  }

  GatewayReport.Refusal getRefusal() {
    return admission.getRefusal();
  }

  List<String> listLaggingMembers() {
    return timeline.getPlan().gateways().stream()
        .filter(
            gateway ->
                voteLags.isLagging(
                    members.getIndex(gateway), clock.getMonotonicNs(), timeline.getTiming()))
        .toList();
  }

  int getGroupId() {
    return groupId;
  }

  boolean isVoter() {
    return recovery.isVoter();
  }

  /** See {@link GroupSealer#listAcceptedEnds}. */
  List<StreamReport.Position> listAcceptedEnds() {
    List<StreamReport.Position> ends = new ArrayList<>(delayedInputs.listAcceptedEnds());
    long recoveredEndTick = recovery.getRecoveredEndTick();
    for (GroupRevision revision : timeline.getPlan().revisions()) {
      revision
          .getSubscribedStreamIds()
          .forEach(streamId -> ends.add(new StreamReport.Position(streamId, recoveredEndTick)));
    }
    return ends;
  }

  DecidedLog getDecidedLog() {
    return decided;
  }

  DelayedInputs getDelayedInputs() {
    return delayedInputs;
  }

  GroupTimeline getTimeline() {
    return timeline;
  }

  private long estimatePresentTick() {
    return time.estimatePresentTick(timeline.getTiming(), collector.getNewestTick());
  }

  /** A link that only other members receive is not stalled. */
  private void recordSealedLinks() {
    long tick = decided.getEndTick() - 1;
    if (tick < linksCheckedEndTick) {
      return;
    }
    linksCheckedEndTick = tick + 1;
    GroupRevision revision = timeline.findRevision(decided.getEpochAt(tick));
    if (revision != null && !revision.delayedLinks().isEmpty()) {
      SealRecord sealed = decided.read(tick);
      for (DelayedLink link : revision.delayedLinks()) {
        if (sealed != null && sealed.hasInput(link.sealedStreamId())) {
          stalledLinks.recordValue(link.sealedStreamId(), tick);
        }
      }
    }
  }

  private void handleProgress(int sender, GroupMessage.Progress progress) {
    long nowNs = clock.getMonotonicNs();
    proposer.observeBallot(progress.promise());
    fetcher.fetchIfBehind(sender, progress.decidedEndTick(), nowNs);
    time.addReport(sender, progress, nowNs);
    admission.addReport(sender, progress, nowNs);
  }

  private void handleAccept(int sender, GroupMessage.Accept request) {
    acceptor.learnDecisions();
    fetcher.fetchIfBehind(sender, request.records().getFirst().tick(), clock.getMonotonicNs());
    traceVoteStart(sender, request);
    if (recovery.isVoter() && !acceptor.accept(request, this::castVote)) {
      members.send(sender, createProgress());
    }
  }

  private void traceVoteStart(int proposerIndex, GroupMessage.Accept request) {
    tracer.recordRange(
        EventKind.VOTE_STARTED,
        groupId,
        request.records().getFirst().tick(),
        request.records().getLast().tick() + 1,
        members.getName(proposerIndex));
  }

  private void handlePrepare(int sender, GroupMessage.Prepare request) {
    if (recovery.isVoter()
        && !acceptor.prepare(request, promise -> members.send(sender, promise))) {
      members.send(sender, createProgress());
    }
  }

  private void countVote(int memberIndex, GroupMessage.Accepted vote) {
    tracer.recordRange(
        EventKind.VOTE_COUNTED,
        groupId,
        vote.firstTick(),
        vote.endTick(),
        members.getName(memberIndex));
    acceptor.countVote(memberIndex, vote);
    voteLags.recordVote(memberIndex, vote.endTick(), clock.getMonotonicNs(), timeline.getTiming());
  }

  private void castVote(GroupMessage.Accepted vote) {
    countVote(members.getOwnIndex(), vote);
    members.sendToPeers(vote);
    requestPoll();
  }

  /** Returns true if every input of the revision that runs {@code tick} has arrived. */
  private boolean isComplete(long tick) {
    Epoch epoch = decided.getEpochAt(tick);
    GroupRevision revision = timeline.findRevision(epoch);
    if (revision == null || revision.substations().isEmpty()) {
      return false;
    }
    TickInputs inputs = collector.getInputs(tick);
    for (SubstationPlan substation : revision.substations()) {
      if (!inputs.isResolved(substation.inputStreamId())) {
        return false;
      }
    }
    for (DelayedLink link : revision.delayedLinks()) {
      if (!inputs.isResolved(link.sealedStreamId())
          && !stalledLinks.isStalled(link.sealedStreamId(), tick, epoch.activationTick())
          && (tick != epoch.activationTick() || delayedInputs.hasStarted(link))) {
        return false;
      }
    }
    return true;
  }

  private void handleLoadedRecords() {
    hasNewTicks = true;
    streams.handleLoadedRecords();
    fetcher.handleLoadedRecords();
    requestPoll();
  }

  private GroupMessage.Progress createProgress() {
    return new GroupMessage.Progress(
        acceptor.getPromise(),
        decided.getEndTick(),
        time.readExpiryClockUs(),
        admission.isBackloggedLocally(),
        admission.getStalledStreamIds(),
        admission.getPunctualStreamIds(),
        clock.getUnixUs());
  }
}
