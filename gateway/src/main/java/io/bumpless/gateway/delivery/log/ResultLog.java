package io.bumpless.gateway.delivery.log;

import io.bumpless.gateway.delivery.log.ResultStore.Origin;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.substation.TickRanges;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable record of every answer, command and absent delayed link at this gateway.
 *
 * <p>No cycle waits for it: until a cut is complete, results can be recomputed from seal records,
 * and a cut waits for {@link #findUnsyncedTick}. A group's ticks may have gaps, which peers fill.
 */
public final class ResultLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultLog.class);
  private static final long MAX_UNSYNCED_BYTES = 64L << 20;

  /** One group's ticks in the log, the part of them that is on disk, and its newest block. */
  private static final class GroupLog {
    final TickRanges loggedTicks = new TickRanges();
    final TickRanges syncedTicks = new TickRanges();
    @Nullable BlockBuilder builder;
  }

  private record Extent(long firstTick, long sizeBytes) {}

  private final Scheduler scheduler;
  private final ResultRetention retention;
  private final ResultStore store;

  /** Runs an action once the inputs that are sealed so far are fsynced. */
  private final Executor afterInputSync;

  private final Int2ObjectHashMap<GroupLog> groupsById = new Int2ObjectHashMap<>();
  private List<ResultBlock> localBlocks = new ArrayList<>();
  private List<ResultBlock> peerBlocks = new ArrayList<>();

  /** The blocks of the running sync, until the inputs of their ticks are fsynced. */
  private List<ResultBlock> waitingBlocks = List.of();

  private long unsyncedBytes;
  private long firstRetainedTick;
  private Extent extent = new Extent(0, 0);
  private boolean isSyncing;

  public ResultLog(Environment environment, ResultRetention retention, Executor afterInputSync) {
    this.afterInputSync = afterInputSync;
    this.scheduler = environment.scheduler();
    this.retention = retention;
    this.store = new ResultStore(environment.storage(), retention.limitBytes());
  }

  /** Reads the indexes of the existing files. It blocks. */
  public void recoverFiles() throws IOException {
    store.recoverSegments(
        (groupId, ticks) -> {
          getGroup(groupId).loggedTicks.addRanges(ticks);
          getGroup(groupId).syncedTicks.addRanges(ticks);
        });
    extent = measureStore();
  }

  public long getSizeBytes() {
    return extent.sizeBytes();
  }

  /** Returns the oldest tick that has results on disk, or 0. */
  public long getFirstTick() {
    return extent.firstTick();
  }

  /** Sets the size that the disk has room for, which applies beside the retention's own limit. */
  public void setDiskLimit(long limitBytes) {
    scheduler.execute(Scheduler.Executor.DISK, () -> store.setDiskLimit(limitBytes), () -> {});
  }

  /** Returns false while the disk is too far behind for more results to be added. */
  public boolean hasCapacity() {
    return unsyncedBytes < MAX_UNSYNCED_BYTES;
  }

  /** Returns true if blocks from peers wait for a sync. */
  public boolean hasUnwrittenPeerBlocks() {
    return !peerBlocks.isEmpty();
  }

  /** Returns the group's first tick from {@code tick} on that has not been added. */
  public long findMissingTick(int groupId, long tick) {
    return getGroup(groupId).loggedTicks.findMissingTick(tick);
  }

  /** Returns the group's first added tick from {@code tick} on, or {@link Long#MAX_VALUE}. */
  public long findPresentTick(int groupId, long tick) {
    return getGroup(groupId).loggedTicks.findPresentTick(tick);
  }

  /** Returns the group's first tick from {@code tick} on that is not durable. */
  public long findUnsyncedTick(int groupId, long tick) {
    return getGroup(groupId).syncedTicks.findMissingTick(tick);
  }

  /** Returns the groups, hosted or retired, of which {@code tick} was added. */
  public List<Integer> findGroupIds(long tick) {
    return new TreeSet<>(groupsById.keySet())
        .stream().filter(groupId -> findMissingTick(groupId, tick) > tick).toList();
  }

  /** Adds a range of ticks with equal results, packed as {@link ResultBlock#ticks} describes. */
  public void addTicks(
      int groupId,
      GatewayAssignment.GroupRevision revision,
      long tick,
      long endTick,
      byte[] results) {
    GroupLog group = getGroup(groupId);
    if (group.builder == null
        || endTick > tick + 1
        || !group.builder.canAddTick(revision.epoch().number(), tick)) {
      closeBlock(group);
      group.builder = new BlockBuilder(groupId, revision, tick);
    }
    group.builder.addTicks(endTick, results);
    group.loggedTicks.addRange(tick, endTick);
    unsyncedBytes += results.length;
    firstRetainedTick = tick - retention.duration().toSeconds() * revision.timing().rateHz();
  }

  /** Records that the group has no substations or links in a range of ticks. */
  public void addInactiveRange(int groupId, long firstTick, long endTick) {
    addMissingTicks(ResultBlock.createInactive(groupId, firstTick, endTick), localBlocks);
  }

  /** Adds the ticks of a peer's block that this log lacks. */
  public void addPeerBlock(ResultBlock block) {
    addMissingTicks(block, peerBlocks);
  }

  /**
   * Starts writing and syncing what was added, unless the previous sync is still running. The
   * inputs are synced first, because no gateway fetches those of a tick whose results it has.
   */
  public void startSync() {
    if (isSyncing) {
      return;
    }
    groupsById.values().forEach(this::closeBlock);
    if (localBlocks.isEmpty() && peerBlocks.isEmpty()) {
      return;
    }
    List<ResultBlock> local = localBlocks;
    List<ResultBlock> fetched = peerBlocks;
    long writtenBytes = unsyncedBytes;

    localBlocks = new ArrayList<>();
    peerBlocks = new ArrayList<>();
    isSyncing = true;
    waitingBlocks = Stream.concat(local.stream(), fetched.stream()).toList();
    afterInputSync.execute(() -> writeBlocks(local, fetched, writtenBytes));
  }

  private void writeBlocks(List<ResultBlock> local, List<ResultBlock> fetched, long writtenBytes) {
    long firstTick = firstRetainedTick;
    waitingBlocks = List.of();
    scheduler.submit(
        Scheduler.Executor.DISK,
        () -> {
          store.appendBlocks(Origin.LOCAL, local);
          store.appendBlocks(Origin.PEER, fetched);
          store.deleteExpiredSegments(firstTick);
          return measureStore();
        },
        storedExtent -> {
          isSyncing = false;
          extent = storedExtent;
          unsyncedBytes -= writtenBytes;
          local.forEach(this::markSynced);
          fetched.forEach(this::markSynced);
        });
  }

  /**
   * Reads the oldest blocks in {@code range}, which may have gaps between them.
   *
   * @param converter runs off the event loop
   */
  public <T> void readBlocks(
      ResultRange range, Function<List<ResultBlock>, T> converter, Consumer<T> onCompletion) {
    record Outcome<T>(T value, List<ResultPage.LostRange> lostRanges) {}
    List<ResultBlock> unwrittenBlocks = copyUnwrittenBlocks(range.groupId());
    scheduler.submit(
        Scheduler.Executor.DISK,
        () -> {
          ResultPage page = store.readPage(range, unwrittenBlocks);
          return new Outcome<>(converter.apply(page.blocks), page.lostRanges);
        },
        outcome -> {
          outcome.lostRanges().forEach(lost -> markLost(range.groupId(), lost));
          onCompletion.accept(outcome.value());
        });
  }

  TickRanges copyLoggedTicks(int groupId) {
    return getGroup(groupId).loggedTicks.copyRanges();
  }

  TickRanges copySyncedTicks(int groupId) {
    return getGroup(groupId).syncedTicks.copyRanges();
  }

  private List<ResultBlock> copyUnwrittenBlocks(int groupId) {
    // Clients choose groupId, so a read must not add an entry for it.
    GroupLog group = groupsById.get(groupId);
    Stream<ResultBlock> newest =
        Stream.ofNullable(group == null ? null : group.builder).map(BlockBuilder::buildBlock);
    return Stream.concat(
            Stream.of(waitingBlocks, localBlocks, peerBlocks).flatMap(List::stream), newest)
        .filter(block -> block.groupId() == groupId)
        .toList();
  }

  private void addMissingTicks(ResultBlock block, List<ResultBlock> target) {
    TickRanges loggedTicks = getGroup(block.groupId()).loggedTicks;
    long tick = loggedTicks.findMissingTick(block.firstTick());
    while (tick < block.endTick()) {
      ResultBlock part = block.clipTo(tick, loggedTicks.findPresentTick(tick));
      target.add(part);
      loggedTicks.addRange(tick, part.endTick());
      unsyncedBytes += part.countBytes();
      tick = loggedTicks.findMissingTick(tick);
    }
  }

  private Extent measureStore() {
    return new Extent(store.getFirstTick(), store.getSizeBytes());
  }

  private void closeBlock(GroupLog group) {
    if (group.builder != null) {
      localBlocks.add(group.builder.buildBlock());
      group.builder = null;
    }
  }

  private void markSynced(ResultBlock block) {
    getGroup(block.groupId()).syncedTicks.addRange(block.firstTick(), block.endTick());
  }

  private void markLost(int groupId, ResultPage.LostRange lost) {
    LOGGER.error(
        "{} is corrupt; fetching groupId={} firstTick={} endTick={} from peers",
        lost.fileName(),
        groupId,
        lost.firstTick(),
        lost.endTick());
    getGroup(groupId).loggedTicks.removeRange(lost.firstTick(), lost.endTick());
    getGroup(groupId).syncedTicks.removeRange(lost.firstTick(), lost.endTick());
  }

  private GroupLog getGroup(int groupId) {
    return groupsById.computeIfAbsent(groupId, _ -> new GroupLog());
  }
}
