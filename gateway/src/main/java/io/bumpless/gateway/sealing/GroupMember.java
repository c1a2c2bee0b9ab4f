package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.ActivationState;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import java.util.List;
import java.util.function.Consumer;

/**
 * This gateway's part in one input group. It routes messages to the group's parts and drives their
 * timers.
 */
final class GroupMember {
  private final int groupId;
  private final Clock clock;
  private final Tracer tracer;
  private final SealLog sealLog;
  private final Consumer<GroupMember> pollQueue;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final Members members;
  private final InputAdmission admission;
  private final MemberTime time;
  private final VoteLagMonitor voteLags;
  private final PeerLateness lateness;
  private final InputSources sources;
  private final LostSiteDetector lostSites;
  private final InputCollector collector;
  private final DelayedInputs delayedInputs;
  private final Consensus consensus;
  private final VoterRecovery recovery;
  private final DecisionFetcher fetcher;
  private final ActivationParticipant activation;
  private final ConfigurationProposer configurationProposer;
  private final EntrySchedule entries;
  private final TickStarter starter;
  private final SealedStreams streams;

  private ActivationState announcedState;
  private long durableMembershipVersion;

  /** The time by which input waits had expired at the previous poll. */
  private long previousExpiryUs;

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
    decided = new DecidedLog(stored, plan, context, this::handleLoadedRecords);
    if (plan.gateways().size() == 1) {
      sealLog.getIntegrity().checkComplete(plan, stored.findLoggedEndTick(decided.getEndTick()));
    }
    timeline = new GroupTimeline(plan, decided);
    members = new Members(decided, timeline, context);
    admission = new InputAdmission(members, decided, context);
    voteLags = new VoteLagMonitor(members);
    lateness = new PeerLateness(members);
    time = new MemberTime(members, decided, context);
    sources = new InputSources(members);
    lostSites = new LostSiteDetector(sources, lateness, context.probe());
    collector = new InputCollector(context.inputBudget());
    delayedInputs = new DelayedInputs(groupId, decided, context, this::requestPoll);
    consensus = new Consensus(members, decided, stored, context, this::requestPoll);
    recovery = new VoterRecovery(members, consensus, decided, timeline, stored, context);
    fetcher = new DecisionFetcher(members, decided, timeline, consensus);
    activation = new ActivationParticipant(groupId, decided, members, context);
    configurationProposer = new ConfigurationProposer(members.getOwnName(), decided, timeline);
    entries = new EntrySchedule(members, decided, this::proposeEntries);
    var links = new LinkStarter(consensus, timeline, time, delayedInputs, admission, tracer);
    var recordSources =
        new TickStarter.RecordSources(collector, sources, links, admission, entries);
    starter = new TickStarter(consensus, decided, timeline, time, recordSources, tracer);
    streams = new SealedStreams(context.hub(), tracer, decided, timeline, consensus);
    announcedState = decided.getState();
  }

  void applyPlan(GatewayAssignment.GroupPlan plan, long latestEpoch) {
    timeline.applyPlan(plan, latestEpoch);
    streams.applyRevisions(plan.revisions());
    delayedInputs.applyRevisions(plan.revisions());
    sources.applyRevisions(plan.revisions());
    requestPoll();
  }

  void close() {
    collector.discardAll();
    delayedInputs.getCollector().discardAll();
    streams.applyRevisions(List.of());
    delayedInputs.applyRevisions(List.of());
  }

  void submitInput(String substation, long tick, Value payload) {
    InputSources.Source source = sources.recordContact(substation);
    if (source != null) {
      source.inputTick = tick;
      for (int index = 0; index < source.streamIds.size(); index++) {
        collector.storeInput(tick, source.streamIds.getInt(index), payload);
      }
    }
    tracer.recordLatest(EventKind.INPUT_RECEIVED, groupId, tick, substation);
    time.recordInput(tick);
    requestPoll();
  }

  /** Adds an input for which {@code tick} does not wait. */
  void submitSignal(int streamId, long tick, Value payload) {
    collector.storeInput(tick, streamId, payload);
  }

  void recordHeartbeat(String substation) {
    sources.recordContact(substation);
  }

  void handleMessage(String gateway, GroupMessage message) {
    long nowNs = clock.getMonotonicNs();
    switch (message) {
      case GroupMessage.Estimate estimate -> handleEstimate(gateway, estimate, nowNs);
      case GroupMessage.NextEstimate next -> consensus.handleNextEstimate(gateway, next);
      case GroupMessage.Progress progress -> handleProgress(gateway, progress, nowNs);
      case GroupMessage.AnnounceEntries announcement ->
          entries.addEntries(announcement.entries(), starter.getNextTick());
      case GroupMessage.FetchDecided fetch ->
          fetcher.handleFetch(gateway, fetch.firstTick(), nowNs);
      case GroupMessage.Decided reply -> fetcher.handleDecided(gateway, reply, nowNs);
      case GroupMessage.Recover request -> recovery.handleRecover(gateway, request);
      case GroupMessage.VoterState state -> {
        recovery.handleState(gateway, state);
        fetcher.recordProgress(gateway, state.decidedEndTick(), nowNs);
      }
      case GroupMessage.RequestVote request -> activation.handleRequestVote(request.attempt());
      case GroupMessage.Vote vote -> activation.handleVote(gateway, vote);
      case GroupMessage.Resolve resolve -> activation.handleResolve(resolve.outcome());
      case GroupMessage.ForwardActivate forward -> activation.handleActivate(forward.request());
    }
    // An estimate that arrives after the decision changes nothing.
    if (!(message instanceof GroupMessage.Estimate
        || message instanceof GroupMessage.NextEstimate)) {
      requestPoll();
    }
  }

  void handleActivate(GatewayCommand.Activate request) {
    activation.handleActivate(request);
    requestPoll();
  }

  void trustDisk() {
    recovery.trustDisk();
    requestPoll();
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

  void setOnTimeSubstations(List<Integer> inputStreamIds) {
    admission.setOnTimeSubstations(inputStreamIds);
  }

  void handlePeerRestart(String gateway) {
    if (!gateway.equals(members.getOwnName())) {
      consensus.discardEstimates(gateway);
      recovery.discardState(gateway);
    }
  }

  /** Repeats the messages whose loss would otherwise go unnoticed. */
  void sendHeartbeat() {
    sources.checkConnections(clock.getMonotonicNs());
    sendProgress();
    recovery.requestStates();
    activation.announceOpenAttempt();
    activation
        .findPendingRequest()
        .map(GroupMessage.ForwardActivate::new)
        .ifPresent(members::sendToHosts);
  }

  /** Returns the monotonic time at which something is due, if no event comes before. */
  long getNextPollNs() {
    return nextPollNs;
  }

  /** Polls this member at the end of this turn, or of the next if it is being polled. */
  void requestPoll() {
    if (!isPollRequested) {
      isPollRequested = true;
      pollQueue.accept(this);
    }
  }

  /** Does whatever is due. */
  void poll() {
    isPollRequested = false;
    consensus.learnDecisions();
    hasNewTicks |= streams.publishReleasedTicks();
    if (!decided.getState().equals(announcedState)) {
      activation.announceChange(announcedState);
      announcedState = decided.getState();
    }
    activation.reportActivation();
    long nowNs = clock.getMonotonicNs();
    Timing timing = timeline.getTiming();
    voteLags.recordVote(members.getOwnName(), consensus.getSentEndTick(), nowNs, timing);
    lateness.recordOwnEstimate(consensus.getSentEndTick(), nowNs);
    voteLags.recordDecisions(decided.getEndTick(), nowNs);
    recovery.finishIfComplete();
    if (sources.setLostSources(
        lostSites.findLostSources(decided.getEndTick(), timing, nowNs), nowNs)) {
      sendProgress();
    }
    nextPollNs = Math.min(startTicks(timing, nowNs), lostSites.getNextTimeoutNs());
    nextPollNs = Math.min(nextPollNs, consensus.advanceRounds(nowNs));
    nextPollNs = Math.min(nextPollNs, fetcher.poll(nowNs));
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
    long membershipVersion = members.getCurrent().version();
    sealLog.runWhenDurable(() -> durableMembershipVersion = membershipVersion);
    return Math.min(basePosition, consensus.getOldestPosition());
  }

  GatewayReport.Refusal getRefusal() {
    return admission.getRefusal();
  }

  List<String> listLateProducers() {
    GroupRevision running = timeline.findRevision(decided.getEpochAt(decided.getEndTick()));
    return running == null ? List.of() : delayedInputs.listLateProducers(running);
  }

  List<String> listLaggingMembers() {
    return voteLags.listLaggingMembers(clock.getMonotonicNs(), timeline.getTiming());
  }

  int getGroupId() {
    return groupId;
  }

  boolean isVoter() {
    return recovery.isRecovered();
  }

  /** See {@link GatewayReport.GroupStatus#membershipVersion}. */
  long getDurableMembershipVersion() {
    return durableMembershipVersion;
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

  /**
   * Returns the monotonic time at which the next tick is due. An input wait ends one turn after it
   * has expired, because the inputs that arrived during a pause may not have been read yet.
   */
  private long startTicks(Timing timing, long nowNs) {
    long expiryUs = time.advanceClock(timing, clock.getUnixUs(), nowNs);
    long settledUs = Math.min(previousExpiryUs, expiryUs);
    previousExpiryUs = expiryUs;
    collector.advance(decided.getEndTick(), time.getClockTick(), timing);
    delayedInputs.advance(time.getClockTick(), timing);
    long dueUs = starter.startTicks(settledUs, nowNs);
    if (settledUs < dueUs && dueUs <= expiryUs) {
      requestPoll();
    }
    return nowNs + 1000 * (dueUs > expiryUs ? dueUs - expiryUs : timing.getStartUs(1));
  }

  private SealRecord proposeEntries(long tick) {
    Timing timing = timeline.getTiming();
    ActivationAttempt.Outcome outcome = activation.proposeOutcome(tick);
    ActivationAttempt attempt =
        activation.proposeAttempt(
            tick,
            timing,
            () -> time.estimatePresentTick(timing, collector.getNewestTick()),
            outcome);
    return SealRecord.createEmpty(tick, tick + 1)
        .withEntries(
            outcome, attempt, configurationProposer.proposeChange(tick, clock.getMonotonicNs()));
  }

  private void handleEstimate(String gateway, GroupMessage.Estimate estimate, long nowNs) {
    long tick = estimate.getTick();
    if (estimate.sealRecord().part() == SealRecord.Part.LINKS) {
      delayedInputs.addPeerInputs(estimate.sealRecord());
    } else if (tick >= starter.getNextTick()) {
      collector.addPeerInputs(estimate.sealRecord());
    }
    consensus.handleEstimate(gateway, estimate);
    lateness.recordEstimate(gateway, tick + 1, nowNs);
    voteLags.recordVote(gateway, tick + 1, nowNs, timeline.getTiming());
  }

  private void handleProgress(String gateway, GroupMessage.Progress progress, long nowNs) {
    fetcher.recordProgress(gateway, progress.decidedEndTick(), nowNs);
    time.addReport(gateway, progress, nowNs);
    admission.addReport(gateway, progress, nowNs);
    sources.addReport(gateway, progress.disconnectedStreamIds(), nowNs);
    configurationProposer.addReport(gateway, progress, nowNs);
  }

  private void handleLoadedRecords() {
    hasNewTicks = true;
    streams.handleLoadedRecords();
    fetcher.handleLoadedRecords();
    requestPoll();
  }

  private void sendProgress() {
    var progress =
        new GroupMessage.Progress(
            decided.getEndTick(),
            recovery.isRecovered(),
            time.readExpiryClockUs(),
            clock.getUnixUs(),
            admission.isBackloggedLocally(),
            admission.getStalledStreamIds(),
            admission.getOnTimeStreamIds(),
            sources.getUnheardStreamIds(),
            lateness.listTimings(clock.getMonotonicNs()));
    configurationProposer.addReport(members.getOwnName(), progress, clock.getMonotonicNs());
    members.sendToHosts(progress);
  }
}
