package io.bumpless.gateway.delivery;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputHasher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Moves one group's ticks, in order, from the sealer through the {@link PendingWindow} to the
 * result log. When that stalls, it takes the results from a peer and, as a last resort, from a
 * replay.
 */
final class GroupDelivery {

  /** Keeps a group that catches up from delaying the others. */
  private static final int MAX_STEPS_PER_TURN = 16;

  private static final int REPLAY_DELAY_CHECK_COUNT = 2 * Delivery.CHECKS_PER_SECOND;

  /** The newest ticks are answered one by one, because clients may still wait for them. */
  private static final int MIN_RANGE_AGE_TICKS = 64;

  private static final String OVERLOAD_ALARM =
      "large inputs overload a gateway, which votes to refuse them; send smaller ones, or add gateways";

  final CycleCounters counters;
  final RecentActivity activity = new RecentActivity();
  final PendingWindow window;
  private final DeliveryContext context;
  private final int groupId;
  private final Value input = new Value();
  private final CRC32 crc = new CRC32();
  private final InputHasher hasher = new InputHasher();

  /** The newest input stream of each substation that a plan has named. */
  private final Map<String, Integer> inputStreamIdsByName = new HashMap<>();

  /** {@link #inputStreamIdsByName} has the substations of all revisions up to this epoch. */
  private long namedEpoch = -1;

  private long cutTick;

  /** Reads the commands of the ticks that {@link #window} has evicted, and logs their results. */
  private @Nullable PendingWindow backfill;

  /** Runs ahead of the window while that is full, so that inputs are answered in any outage. */
  private long answeredEndTick;

  private long answeredDeadlineUs;
  private boolean isReady;
  private boolean isClosed;
  private boolean hasLoggedSinceCheck;
  private long firstTickAtCheck;
  private int stalledCheckCount;

  GroupDelivery(DeliveryContext context, GroupPlan plan) {
    this.context = context;
    this.groupId = plan.groupId();
    this.counters = context.counts().getCounters(groupId);
    this.window = new PendingWindow(context, groupId, counters, activity, this::requestTurn);
    context.log().addInactiveRange(groupId, 0, plan.firstTick());
  }

  void applyPlan(GroupPlan plan) {
    cutTick = plan.cutTick();

    window.feeds.applyPlan(plan);
    if (backfill != null) {
      backfill.feeds.updateRoutes();
    }
    skipLoggedTicks();
    for (GroupRevision revision : plan.revisions()) {
      if (revision.epoch().number() > namedEpoch) {
        revision
            .substations()
            .forEach(
                substation ->
                    inputStreamIdsByName.put(substation.name(), substation.inputStreamId()));
      }
    }
    namedEpoch = window.feeds.getAdmittedEpoch();
  }

  /**
   * Returns true if a plan of this group has named {@code substation} since the gateway started.
   */
  boolean hasServed(String substation) {
    return inputStreamIdsByName.containsKey(substation);
  }

  /** Returns the tick up to which the results after the cut are durable at this gateway. */
  long getResultTick() {
    long syncedEndTick = context.log().findUnsyncedTick(groupId, cutTick + 1);
    return Math.max(
        cutTick, Math.min(syncedEndTick, context.sealer().getReleasedEndTick(groupId)) - 1);
  }

  GatewayReport.CycleStatistics getStatistics() {
    // The managers must see a partial stall too, although it does not refuse the whole group.
    return activity.getStatistics(
        context.counts().getStoredCounts(groupId),
        Math.max(countBacklogTicks(), window.getExcessTickCount()),
        context.sessions().getGroupBindingCount(groupId));
  }

  List<StreamReport.Delivery> listDeliveries() {
    return streamWindows().flatMap(each -> each.feeds.listDeliveries().stream()).toList();
  }

  List<StreamReport.Position> listForks() {
    return streamWindows().flatMap(each -> each.feeds.listForks().stream()).toList();
  }

  void requestTurn() {
    if (!isReady) {
      isReady = true;
      context.readyGroups().add(this);
    }
  }

  void runTurn() {
    isReady = false;
    for (int step = 0;
        !isClosed && (logNextTick() || admitNextTick() || answerNextTick() || backfillNextTick());
        step++) {
      if (step == MAX_STEPS_PER_TURN) {
        requestTurn();
        break;
      }
    }
    if (!isClosed) {
      context.sealer().setBacklog(groupId, countBacklogTicks());
    }
  }

  void checkTimeouts() {
    window.acknowledgeInputs();
    context.sealer().setStalledSubstations(groupId, listRefusedStreamIds());
    context.sealer().setOnTimeSubstations(groupId, window.listOnTimeInputStreamIds());
    if (!hasLoggedSinceCheck) {
      skipLoggedTicks();
    }
    long firstTick = window.getFirstPendingTick();
    long releasedEndTick = context.sealer().getReleasedEndTick(groupId);
    context.repairs().setHistoryEndTick(groupId, firstTick);
    if (!hasLoggedSinceCheck && firstTick < releasedEndTick) {
      context.repairs().requestPendingTicks(groupId, firstTick, releasedEndTick);
    }
    stalledCheckCount = firstTick == firstTickAtCheck ? stalledCheckCount + 1 : 0;
    if (stalledCheckCount >= REPLAY_DELAY_CHECK_COUNT
        && context.repairs().isMissingAtPeer(groupId, firstTick)
        && stalledCheckCount % Delivery.CHECKS_PER_SECOND == 0) {
      streamWindows().forEach(PendingWindow::requestReplay);
    }
    hasLoggedSinceCheck = false;
    firstTickAtCheck = firstTick;
  }

  void close() {
    isClosed = true;
    streamWindows().forEach(PendingWindow::close);
  }

  /** Results up to the cut are on a majority of gateways, so they are fetched in the background. */
  void skipLoggedTicks() {
    long tick =
        Math.max(
            window.getFirstPendingTick(),
            Math.max(cutTick + 1, context.sealer().getFirstTick(groupId)));
    window.skipTo(context.log().findMissingTick(groupId, tick));
    context.repairs().setHistoryEndTick(groupId, window.getFirstPendingTick());
    requestTurn();
  }

  /** Returns the inputs that this gateway votes to refuse, and raises an alarm for shed ones. */
  private List<Integer> listRefusedStreamIds() {
    Set<Integer> streamIds = new TreeSet<>(window.listStalledInputStreamIds());
    for (String substation : context.shedder().getRefusedSubstations(groupId)) {
      if (hasServed(substation)) {
        streamIds.add(inputStreamIdsByName.get(substation));
        activity.alarms.recordAlarm(substation, context.environment().nodeName(), OVERLOAD_ALARM);
      }
    }
    return List.copyOf(streamIds);
  }

  /** No command is delivered for the ticks after a full window. */
  private long countBacklogTicks() {
    return window.getBacklogTickCount()
        + (window.isFull() ? answeredEndTick - window.getEndTick() : 0);
  }

  /** Returns the end of the ticks from {@code tick} on that are handled as one. */
  private long findRangeEndTick(long tick) {
    long oldEndTick = context.sealer().getReleasedEndTick(groupId) - MIN_RANGE_AGE_TICKS;
    if (tick >= oldEndTick) {
      return tick + 1;
    }
    return Math.clamp(
        context.sealer().getEmptyEndTick(groupId, tick),
        tick + 1,
        tick < answeredEndTick ? Math.min(answeredEndTick, oldEndTick) : oldEndTick);
  }

  private boolean logNextTick() {
    boolean isLogged = window.logFirstTick();
    hasLoggedSinceCheck |= isLogged;
    return isLogged;
  }

  private boolean admitNextTick() {
    window.evictTicks();
    long tick = window.getEndTick();
    SealedTick sealed = window.isFull() ? null : readTick(tick);
    if (sealed == null) {
      return false;
    }
    PendingTick pending = answerTick(tick, sealed);
    if (pending != null) {
      window.addTick(pending);
    } else if (window.isEmpty()) {
      // An empty revision removes the group for good.
      long endTick = sealed.getRevision() == null ? findRangeEndTick(tick) : Long.MAX_VALUE;
      context.log().addInactiveRange(groupId, tick, endTick);
      window.skipInactiveTicks(endTick);
      hasLoggedSinceCheck = true;
    }
    return window.getEndTick() > tick;
  }

  private boolean backfillNextTick() {
    if (backfill != null && !window.hasEvictedTicks()) {
      backfill.close();
      backfill = null;
    } else if (backfill == null && window.isBackfillDue()) {
      // The first window has counted these cycles.
      backfill =
          new PendingWindow(context, groupId, counters, new RecentActivity(), this::requestTurn);
    }
    if (backfill == null) {
      return false;
    }
    backfill.skipTo(window.getFirstPendingTick());
    if (backfill.logFirstTick()) {
      window.skipTo(backfill.getFirstPendingTick());
      hasLoggedSinceCheck = true;
      return true;
    }
    long tick = backfill.getEndTick();
    SealedTick sealed =
        tick < window.getFirstRetainedTick()
                && tick < backfill.getFirstPendingTick() + PendingWindow.CAPACITY_TICKS
            ? readTick(tick)
            : null;
    PendingTick pending = sealed == null ? null : answerTick(tick, sealed);
    if (pending != null) {
      backfill.addTick(pending);
    }
    return pending != null;
  }

  private Stream<PendingWindow> streamWindows() {
    return Stream.concat(Stream.of(window), Stream.ofNullable(backfill));
  }

  private boolean answerNextTick() {
    SealedTick sealed = window.isFull() ? readTick(answeredEndTick) : null;
    if (sealed == null) {
      return false;
    }
    PendingTick pending = answerTick(answeredEndTick, sealed);
    if (pending != null) {
      window.sendAnswers(pending, true);
    }
    return true;
  }

  private @Nullable SealedTick readTick(long tick) {
    Sealer sealer = context.sealer();
    return tick < sealer.getReleasedEndTick(groupId) ? sealer.readTick(groupId, tick) : null;
  }

  /** Sends the refusals of a tick, unless that was done. Returns null if the group is inactive. */
  private @Nullable PendingTick answerTick(long tick, SealedTick sealed) {
    boolean isAnswered = tick < answeredEndTick;
    long endTick = findRangeEndTick(tick);
    answeredEndTick = Math.max(answeredEndTick, endTick);
    GroupRevision revision = sealed.getRevision();
    if (revision == null
        || (revision.substations().isEmpty() && revision.delayedLinks().isEmpty())) {
      return null;
    }
    PendingTick pending = digestTick(tick, endTick, revision, sealed);
    if (!isAnswered) {
      activity.recordInputs(pending);
      window.sendAnswers(pending, false);
      // Acceptances travel with their commands, which halves the batches to clients. But clients
      // must learn of a longer deadline before the old one passes.
      if (answeredDeadlineUs != revision.timing().deadlineUs()) {
        answeredDeadlineUs = revision.timing().deadlineUs();
        window.sendAnswers(pending, true);
      }
    }
    return pending;
  }

  private PendingTick digestTick(
      long tick, long endTick, GroupRevision revision, SealedTick sealed) {
    PendingTick pending = new PendingTick(tick, endTick, revision);
    for (int index = 0; index < pending.inputDigests.length; index++) {
      sealed.readInput(index, input);
      pending.inputDigests[index] =
          input.kind() == ValueKind.PRESENT
              ? CycleRecord.computeInputDigest(crc, input.array(), input.offset(), input.length())
              : CycleRecord.NO_INPUT;
      if (pending.hasInput(index)) {
        pending.inputHashes[index] =
            hasher.computeHash(input.array(), input.offset(), input.length());
        pending.acceptedCount++;
      }
    }
    for (int index = 0; index < pending.absentLinks.length; index++) {
      pending.absentLinks[index] = (byte) (sealed.isLinkPresent(index) ? 0 : 1);
    }
    return pending;
  }
}
