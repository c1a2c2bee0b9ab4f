package io.bumpless.gateway.delivery;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.delivery.session.Recipients;
import io.bumpless.model.Timing;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.ResultEntry;
import io.bumpless.runtime.trace.EventKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One group's consecutive sealed ticks that wait for commands. Each command is delivered when it
 * arrives; a tick moves to the result log when it has them all.
 *
 * <p>If some commands stall until the memory is used up, the oldest ticks are evicted, so that the
 * others continue. A second window then computes the results of those ticks again.
 */
final class PendingWindow implements CommandFeeds.Receiver {
  /**
   * A range of empty ticks counts as one. The window exceeds it only while some substations still
   * get commands, within the {@link WindowBudget}.
   */
  static final int CAPACITY_TICKS = 1_024;

  /** While the gateway's subscriptions exceed their memory, a window with more evicts ticks. */
  private static final int MAX_BUFFERED_BYTES = 4 << 20;

  private static final int MAX_QUERY_BYTES = 128 * 1024;

  final RevisionFeeds feeds;

  private final DeliveryContext context;
  private final int groupId;
  private final CycleCounters counters;
  private final RecentActivity activity;
  private final Runnable onCommands;
  private final NavigableMap<Long, PendingTick> ticks = new TreeMap<>();
  private final BatchBuffer results = new BatchBuffer();
  private final CycleRecord record = new CycleRecord();

  private @Nullable Recipients recipients;
  private long recipientsEpoch;

  /** Most commands are for the same tick as the one before, so they skip the map. */
  private @Nullable PendingTick cachedTick;

  /** The first tick that is not logged. It precedes {@link #firstTick} after an eviction. */
  private long pendingTick;

  private long firstTick;
  private long endTick;
  private long acknowledgedEndTick;
  private int backlogTickCount;
  private long lastOnTimeTick;

  /** The tick after the newest command of any substation. */
  private long deliveredEndTick;

  /** This window's part of the {@link WindowBudget}. */
  private long excessBytes;

  PendingWindow(
      DeliveryContext context,
      int groupId,
      CycleCounters counters,
      RecentActivity activity,
      Runnable onCommands) {
    this.context = context;
    this.groupId = groupId;
    this.counters = counters;
    this.activity = activity;
    this.onCommands = onCommands;
    feeds = new RevisionFeeds(context, groupId, this);
  }

  @Override
  public long getFirstPendingTick() {
    return pendingTick;
  }

  @Override
  public long getFirstRetainedTick() {
    return firstTick;
  }

  boolean hasEvictedTicks() {
    return pendingTick < firstTick;
  }

  /** Returns true if the first pending tick is evicted, and all its commands have arrived. */
  boolean isBackfillDue() {
    CommandFeeds first = hasEvictedTicks() ? feeds.findFeeds(pendingTick) : null;
    return first != null && first.isDelivered(pendingTick);
  }

  long getEndTick() {
    return endTick;
  }

  /** Returns the count of ticks that are {@link PendingTick#isInBacklog in the backlog}. */
  int getBacklogTickCount() {
    return backlogTickCount;
  }

  boolean isEmpty() {
    return firstTick == endTick;
  }

  boolean isFull() {
    return ticks.size() >= CAPACITY_TICKS
        && (endTick - deliveredEndTick >= CAPACITY_TICKS
            || !context.log().hasCapacity()
            || context.windowBudget().isExhausted());
  }

  long getExcessTickCount() {
    return Math.max(0, firstTick - pendingTick + ticks.size() - CAPACITY_TICKS);
  }

  /** Evicts overdue ticks that only wait for stalled commands, if memory would stop the others. */
  void evictTicks() {
    boolean isOverBudget = ticks.size() >= CAPACITY_TICKS && context.windowBudget().isExhausted();
    boolean hasTooManyCommands =
        context.hub().isOverMemoryLimit() && feeds.getBufferedBytes() > MAX_BUFFERED_BYTES;
    if (!(isOverBudget || hasTooManyCommands) || isEmpty() || !context.log().hasCapacity()) {
      return;
    }
    long limitTick = Math.min(deliveredEndTick, getOverdueTick());
    while (ticks.firstEntry().getValue().endTick <= limitTick
        && (hasEvictedTicks() || !getTick(firstTick).getFeeds().isDelivered(firstTick))
        && (hasTooManyCommands
            || (ticks.size() >= CAPACITY_TICKS && context.windowBudget().isExhausted()))) {
      removeRetainedTicksBefore(ticks.firstEntry().getValue().endTick);
    }
    releaseLoggedTicks();
  }

  /**
   * Returns the input streams of the substations that lack over {@link #CAPACITY_TICKS} commands.
   */
  List<Integer> listStalledInputStreamIds() {
    long tick = endTick - CAPACITY_TICKS - 1;
    if (getExcessTickCount() == 0 || isEmpty()) {
      return List.of();
    }
    return tick >= firstTick
        ? listInputStreamIds(tick, false)
        : getTick(firstTick).revision.substations().stream()
            .filter(substation -> !feeds.isDeliveredBefore(substation.commandStreamId(), tick + 1))
            .map(SubstationPlan::inputStreamId)
            .toList();
  }

  /**
   * During a backlog, returns the input streams of the substations that lack no overdue command.
   */
  List<Integer> listOnTimeInputStreamIds() {
    if (backlogTickCount == 0 || isFull()) {
      return List.of();
    }
    long overdueTick = getOverdueTick();
    return overdueTick < firstTick ? List.of() : listInputStreamIds(overdueTick, true);
  }

  /** Returns the newest tick whose deadline has passed. The window must not be empty. */
  private long getOverdueTick() {
    Timing timing = ticks.lastEntry().getValue().revision.timing();
    return endTick - 1 - timing.countTicks(timing.deadlineUs());
  }

  private List<Integer> listInputStreamIds(long tick, boolean hasCommand) {
    PendingTick pending = getTick(tick);
    List<Integer> streamIds = new ArrayList<>();
    for (int index = 0; index < pending.inputDigests.length; index++) {
      if (hasCommand == (readRecord(pending, tick, index) > tick)) {
        streamIds.add(pending.revision.substations().get(index).inputStreamId());
      }
    }
    return streamIds;
  }

  void close() {
    feeds.close();
    setExcessBytes(0);
  }

  private void updateBudget() {
    int tickCount = Math.max(0, ticks.size() - CAPACITY_TICKS);
    setExcessBytes(
        tickCount == 0 ? 0 : tickCount * ticks.firstEntry().getValue().estimateSizeBytes());
  }

  private void setExcessBytes(long sizeBytes) {
    context.windowBudget().addBytes(sizeBytes - excessBytes);
    excessBytes = sizeBytes;
  }

  /** Appends {@code pending}, whose tick must be the end tick. */
  void addTick(PendingTick pending) {
    pending.isInBacklog = pending.acceptedCount > 0;
    backlogTickCount += pending.isInBacklog ? 1 : 0;
    ticks.put(pending.tick, pending);
    endTick = pending.endTick;
    updateBudget();
    pending.feeds = feeds.selectFeeds(pending.revision);
    pending.feeds.admitTicks(pending.tick, pending.endTick);
  }

  /** Drops the ticks before {@code tick}, whose results come from elsewhere. */
  void skipTo(long tick) {
    if (tick > pendingTick) {
      removeTicksBefore(tick);
      releaseLoggedTicks();
    }
  }

  /** Moves an empty window to {@code tick}, over ticks in which the group has no revision. */
  void skipInactiveTicks(long tick) {
    removeTicksBefore(tick);
  }

  /** Frees the commands before the first tick. */
  private void releaseLoggedTicks() {
    if (hasEvictedTicks()) {
      feeds.releaseLoggedTicks();
    } else if (!isEmpty()) {
      getTick(firstTick).getFeeds().releaseLoggedTicks();
    }
  }

  private void removeTicksBefore(long tick) {
    pendingTick = Math.max(pendingTick, tick);
    removeRetainedTicksBefore(tick);
  }

  private void removeRetainedTicksBefore(long tick) {
    while (!ticks.isEmpty() && ticks.firstEntry().getValue().endTick <= tick) {
      removeFromBacklog(ticks.pollFirstEntry().getValue());
    }
    firstTick = Math.max(firstTick, tick);
    endTick = Math.max(endTick, tick);
    updateBudget();
  }

  @Override
  public long handleCommand(int index, long tick, long unixUs) {
    PendingTick pending = getTick(tick);
    long commandEndTick = Math.max(tick + 1, readRecord(pending, tick, index));
    deliveredEndTick = Math.max(deliveredEndTick, commandEndTick);
    ValueKind kind = record.command().kind();
    if (!pending.isRange() || kind != ValueKind.ABSENT) {
      sendRecord(pending, tick, index);
    }
    pending.missingCommandCount -= commandEndTick == pending.endTick ? 1 : 0;
    if (kind == ValueKind.FAILED) {
      activity.recordFailedCommand();
    }
    if (pending.acceptedCount > 0) {
      String substation = pending.revision.substations().get(index).name();
      context.environment().tracer().recordEvent(EventKind.COMMAND_SENT, groupId, tick, substation);
      recordArrival(pending, index, kind, unixUs);
    }
    return commandEndTick;
  }

  @Override
  public void requestTurn() {
    onCommands.run();
  }

  /**
   * Sends the answers of a tick that are acceptances, or those that are refusals. A range is long
   * overdue, so clients read it from the result log.
   */
  void sendAnswers(PendingTick pending, boolean isAccepted) {
    pending.isAcknowledged |= isAccepted;
    if (pending.isRange()) {
      return;
    }
    for (int index = 0; index < pending.inputDigests.length; index++) {
      if (isAccepted == (pending.inputDigests[index] != CycleRecord.NO_INPUT)) {
        record.setAnswer(pending.inputDigests[index], pending.inputHashes[index]);
        sendRecord(pending, pending.tick, index);
      }
    }
  }

  /** Sends the acceptances that still wait for a command to travel with. */
  void acknowledgeInputs() {
    for (PendingTick pending : ticks.tailMap(acknowledgedEndTick).values()) {
      if (!pending.isAcknowledged) {
        sendAnswers(pending, true);
      }
    }
    acknowledgedEndTick = endTick;
  }

  /**
   * Moves the first tick, and the following ones of its range that have equal commands, to the
   * result log. Returns false if it is not complete.
   */
  boolean logFirstTick() {
    if (isEmpty()
        || hasEvictedTicks()
        || !getTick(firstTick).getFeeds().isDelivered(firstTick)
        || !context.log().hasCapacity()) {
      return false;
    }
    PendingTick pending = getTick(firstTick);
    long equalEndTick = pending.endTick;
    int failedCount = 0;
    results.reserveBytes(pending.absentLinks.length).put(pending.absentLinks);
    for (int index = 0; index < pending.inputDigests.length; index++) {
      equalEndTick = Math.min(equalEndTick, readRecord(pending, firstTick, index));
      failedCount += record.command().kind() == ValueKind.FAILED ? 1 : 0;
      record.writeTo(results);
    }
    byte[] bytes = results.takeBytes();
    if (equalEndTick == firstTick) {
      return false;
    }
    counters.failed.addTicks(firstTick, equalEndTick, failedCount);
    context.log().addTicks(groupId, pending.revision, firstTick, equalEndTick, bytes);
    removeTicksBefore(equalEndTick);
    skipTo(context.log().findMissingTick(groupId, firstTick));
    releaseLoggedTicks();
    feeds.closeFeedsBefore(pendingTick);
    return true;
  }

  void writeCycles(SubstationRequest.ReadCycles request, BatchBuffer batch) {
    Map<String, Integer> handles = new HashMap<>();
    request.bindings().forEach(binding -> handles.put(binding.substation(), binding.handle()));
    long end = Math.min(endTick, request.endTick());
    for (long tick = Math.max(firstTick, request.firstTick()); tick < end; tick++) {
      PendingTick pending = getTick(tick);
      for (int index = 0; index < pending.inputDigests.length; index++) {
        Integer handle = handles.get(pending.revision.substations().get(index).name());
        if (handle != null && batch.getSizeBytes() < MAX_QUERY_BYTES) {
          readRecord(pending, tick, index);
          ResultEntry.writeEntry(
              batch, handle, tick, pending.revision.timing().deadlineUs(), record);
        }
      }
    }
  }

  /** Asks for the recomputation of the first tick's commands that no worker retains. */
  void requestReplay() {
    CommandFeeds first = feeds.findFeeds(pendingTick);
    if (first != null) {
      first.requestReplay(pendingTick);
    }
  }

  private void recordArrival(PendingTick pending, int index, ValueKind kind, long unixUs) {
    Timing timing = pending.revision.timing();
    long latencyUs = unixUs - timing.getStartUs(pending.tick);
    boolean isLate = latencyUs > timing.deadlineUs();
    boolean isExecutable = !isLate && kind == ValueKind.PRESENT;
    // The command of a substation without an input may depend on the inputs of the others.
    if (pending.hasInput(index) || isExecutable) {
      removeFromBacklog(pending);
    }
    // Otherwise, the occasional missing inputs of an on-time substation would add up to a backlog.
    if (isExecutable && pending.tick > lastOnTimeTick) {
      if (backlogTickCount > 0) {
        ticks.subMap(lastOnTimeTick, pending.tick).values().forEach(this::removeFromBacklog);
      }
      lastOnTimeTick = pending.tick;
    }
    if (pending.hasInput(index)) {
      int inputBytes = CycleRecord.getInputBytes(pending.inputDigests[index]);
      context.shedder().recordCommand(inputBytes, latencyUs, timing.deadlineUs());
    }
    if (pending.hasInput(index) && isLate) {
      activity.recordLateCommand(pending.revision.substations().get(index).name());
    } else if (pending.hasInput(index) && isExecutable) {
      activity.recordOnTimeCommand();
    } else if (pending.hasInput(index) && kind == ValueKind.FAILED) {
      activity.recordFailedCycle(pending.revision.substations().get(index).name());
    }
    if (pending.missingCommandCount == 0) {
      activity.recordLatency(latencyUs);
    }
  }

  private void removeFromBacklog(PendingTick pending) {
    backlogTickCount -= pending.isInBacklog ? 1 : 0;
    pending.isInBacklog = false;
  }

  /**
   * Returns the end of the ticks of {@code pending} that have this command; {@code tick} if it is
   * missing.
   */
  private long readRecord(PendingTick pending, long tick, int index) {
    record.setAnswer(pending.inputDigests[index], pending.inputHashes[index]);
    return Math.min(pending.endTick, pending.getFeeds().readCommand(index, tick, record));
  }

  private void sendRecord(PendingTick pending, long tick, int index) {
    getRecipients(pending.revision).sendResult(index, tick, record);
  }

  private Recipients getRecipients(GroupRevision revision) {
    if (recipients == null || recipientsEpoch != revision.epoch().number()) {
      recipients = new Recipients(context.sessions(), groupId, revision);
      recipientsEpoch = revision.epoch().number();
    }
    return recipients;
  }

  private PendingTick getTick(long tick) {
    if (cachedTick == null || tick < cachedTick.tick || tick >= cachedTick.endTick) {
      cachedTick = requireNonNull(ticks.floorEntry(tick)).getValue();
    }
    return cachedTick;
  }
}
