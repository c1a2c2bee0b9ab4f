package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.ActivationState;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GroupMessage.BaseState;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The decided records of one group from its last cut on, without gaps, and the epochs and
 * configurations that follow from them. Recent records are in memory; older ones are read from the
 * seal log when a replay asks for them.
 */
final class DecidedLog {

  private static final int RECENT_RECORD_COUNT = 16;
  private static final int RECORDS_PER_LOAD = 64;
  private static final int CACHED_LOAD_COUNT = 8;
  private static final int MAX_LOADED_RECORD_COUNT = CACHED_LOAD_COUNT * RECORDS_PER_LOAD;

  private static final long MAX_LOAD_BYTES = 1 << 20;

  /** This many consecutive empty records are replaced by one range. */
  private static final int MAX_EMPTY_RUN_LENGTH = 512;

  private final int groupId;
  private final SealingContext context;
  private final Runnable onLoaded;
  private final @Nullable SealRecord[] recentRecords = new SealRecord[RECENT_RECORD_COUNT];
  private final SequencedMap<Long, SealRecord> loadedRecords = new LinkedHashMap<>();

  /**
   * The activation state before each tick at which it differs from that before the previous tick.
   */
  private final NavigableMap<Long, ActivationState> states = new TreeMap<>();

  /** The epochs with a go, ascending, from the recent ones of the first tick. */
  private final List<Epoch> epochs = new ArrayList<>();

  private final GroupConfigurations configurations;
  private final RecordIndex records = new RecordIndex();
  private ActivationState state = ActivationState.INITIAL;
  private int emptyRunLength;
  private long loadedBytes;
  private boolean isLoading;
  private boolean hasAppended;

  DecidedLog(
      StoredGroup stored,
      GatewayAssignment.GroupPlan plan,
      SealingContext context,
      Runnable onLoaded) {
    this.groupId = stored.groupId;
    this.context = context;
    this.onLoaded = onLoaded;
    configurations = new GroupConfigurations(plan);
    SealLogEntry.Base base =
        Objects.requireNonNullElse(
            stored.base,
            new SealLogEntry.Base(groupId, plan.firstTick(), ActivationState.INITIAL, List.of()));
    restartAt(base.firstTick(), new BaseState(base.state(), base.configurations()));
    for (StoredRecords.Entry entry; (entry = stored.decided.findRecord(getEndTick())) != null; ) {
      applyRecord(entry.header(), entry.location(), entry.sizeBytes());
    }
  }

  long getFirstTick() {
    return records.getFirstTick(0);
  }

  long getEndTick() {
    return records.getEndTick();
  }

  /** Returns true if this process has learned a decision. */
  boolean hasAppended() {
    return hasAppended;
  }

  int getRecordCount() {
    return records.getCount();
  }

  /** Returns about the log space of the records. */
  long getSizeBytes() {
    return records.getTotalBytes();
  }

  /**
   * Returns the end of a range of decided ticks from {@code tick} on that have no inputs and one
   * epoch; {@code tick} if there is none.
   */
  long getEmptyEndTick(long tick) {
    int firstIndex = records.findIndex(tick);
    if (firstIndex < 0) {
      return tick;
    }
    int index = firstIndex;
    while (index < Math.min(records.getCount(), firstIndex + MAX_EMPTY_RUN_LENGTH)
        && records.isEmptyRecord(index)) {
      index++;
    }
    return index == firstIndex
        ? tick
        : Math.min(records.getFirstTick(index), getFirstTickFrom(getEpochAt(tick).number() + 1));
  }

  /** Returns the state after the last decided record. */
  ActivationState getState() {
    return state;
  }

  /** Returns the state before the first tick. */
  BaseState getBaseState() {
    return new BaseState(states.firstEntry().getValue(), configurations.listBase(getFirstTick()));
  }

  GroupConfigurations getConfigurations() {
    return configurations;
  }

  /** Returns the epoch of {@code tick}, by the records decided so far. Number 0 means none. */
  Epoch getEpochAt(long tick) {
    return epochs.get(findEpochIndex(tick));
  }

  /** Returns a view of the recent epochs, up to that of {@code tick}. Every member has the same. */
  List<Epoch> listEpochsAt(long tick) {
    return ActivationRules.selectRecentEpochs(epochs.subList(0, findEpochIndex(tick) + 1));
  }

  /** Returns the epochs with a go whose number is above {@code epochNumber}, ascending. */
  List<Epoch> listEpochsAfter(long epochNumber) {
    return epochs.stream().filter(epoch -> epoch.number() > epochNumber).toList();
  }

  /**
   * Returns the first tick whose epoch is at least {@code epochNumber}, or {@link
   * Epoch#NOT_ACTIVATED}.
   */
  long getFirstTickFrom(long epochNumber) {
    // Live ticks ask for the newest epochs, so the search starts there.
    long firstTick = Epoch.NOT_ACTIVATED;
    for (int index = epochs.size() - 1;
        index >= 0 && epochs.get(index).number() >= epochNumber;
        index--) {
      firstTick = epochs.get(index).activationTick();
    }
    return firstTick;
  }

  /**
   * Returns the record that has {@code tick}, or null if that is out of range, or if it must first
   * be loaded from disk.
   */
  @Nullable SealRecord read(long tick) {
    SealRecord recent = recentRecords[Math.floorMod(tick, RECENT_RECORD_COUNT)];
    if (recent != null && recent.tick() == tick && tick >= getFirstTick()) {
      return recent;
    }
    if (tick < getFirstTick() || tick >= getEndTick()) {
      return null;
    }
    int index = records.findIndex(tick);
    if (records.isEmptyRecord(index)) {
      return SealRecord.createEmpty(records.getFirstTick(index), records.getFirstTick(index + 1));
    }
    SealRecord loaded = loadedRecords.get(tick);
    if (loaded == null && !isLoading) {
      startLoad(index);
    }
    return loaded;
  }

  /** Adds the record of the end tick, which the seal log holds at {@code location}. */
  void append(SealRecord sealed, RecordLocation location) {
    recentRecords[Math.floorMod(sealed.tick(), RECENT_RECORD_COUNT)] = sealed;
    hasAppended = true;
    logChosen(sealed, location);
    applyRecord(sealed, location, RecordIndex.estimateBytes(sealed));
    emptyRunLength = sealed.isEmpty() ? Math.min(emptyRunLength + 1, records.getCount()) : 0;
    if (emptyRunLength == MAX_EMPTY_RUN_LENGTH) {
      mergeEmptyRun();
    }
    ActivationAttempt open = state.openAttempt();
    if (open != null && sealed.tick() >= open.epoch().activationTick()) {
      context.counters().increment(SealingCounters.Event.TICK_IN_DOUBT);
    }
  }

  /** Logs and adds the record of the end tick. */
  void appendCopy(SealRecord sealed) {
    append(sealed, logProposal(sealed));
  }

  /**
   * Logs again the next batch of the records that lie before {@code position}, and then runs {@code
   * onMoved}. Returns false if there are none.
   */
  boolean relocateRecords(long position, Runnable onMoved) {
    int index = 0;
    while (index < records.getCount()
        && records.getLocation(index).getOldestPosition() >= position) {
      index++;
    }
    if (index == records.getCount()) {
      return false;
    }
    readBatch(
        index,
        batch -> {
          batch.forEach(this::relocateRecord);
          onMoved.run();
        });
    return true;
  }

  /** Continues at {@code tick}, because a peer has discarded everything before it. */
  void skipTo(long tick, BaseState baseState) {
    context.counters().increment(SealingCounters.Event.BASE_INSTALLED);
    restartAt(tick, baseState);
    logBase();
  }

  /**
   * Discards the records that end before {@code tick}, and returns the lowest log position still
   * needed.
   */
  long discardBefore(long tick) {
    // A member that continued inside a range could propose a tick that is already decided.
    records.removeBefore(Math.max(0, records.findIndex(tick)));
    long firstTick = getFirstTick();
    states.put(firstTick, requireNonNull(states.floorEntry(firstTick)).getValue());
    states.headMap(firstTick).clear();
    configurations.discardBefore(firstTick);
    epochs.subList(0, epochs.indexOf(listEpochsAt(firstTick).getFirst())).clear();
    loadedRecords.keySet().removeIf(loadedTick -> loadedTick < firstTick);
    loadedBytes = loadedRecords.values().stream().mapToLong(RecordIndex::estimateBytes).sum();
    return Math.min(logBase(), records.findOldestPosition());
  }

  private void relocateRecord(SealRecord sealed) {
    int index = records.findIndex(sealed.tick());
    // The record may have been discarded or merged while it was read.
    if (index >= 0
        && records.getFirstTick(index) == sealed.tick()
        && records.getFirstTick(index + 1) == sealed.getEndTick()) {
      records.setLocation(index, logDecision(sealed));
    }
  }

  private void mergeEmptyRun() {
    int index = records.getCount() - emptyRunLength;
    SealRecord range = SealRecord.createEmpty(records.getFirstTick(index), getEndTick());
    records.removeFrom(index);
    records.addRecord(range.getEndTick(), logDecision(range), RecordIndex.EMPTY_RECORD_BYTES);
    emptyRunLength = 0;
  }

  private RecordLocation logDecision(SealRecord sealed) {
    RecordLocation location = logProposal(sealed);
    logChosen(sealed, location);
    return location;
  }

  private RecordLocation logProposal(SealRecord sealed) {
    return RecordLocation.ofWhole(
        context.sealLog().append(SealLogEntry.Proposed.ofDecided(groupId, sealed)));
  }

  private void logChosen(SealRecord sealed, RecordLocation location) {
    var chosen =
        new SealLogEntry.Chosen(
            groupId, sealed.tick(), location.position(), location.linkPosition());
    context.sealLog().append(chosen);
  }

  private long logBase() {
    BaseState base = getBaseState();
    return context
        .sealLog()
        .append(
            new SealLogEntry.Base(
                groupId, getFirstTick(), base.activation(), base.configurations()));
  }

  private void applyRecord(SealRecord sealed, RecordLocation location, int sizeBytes) {
    records.addRecord(sealed.getEndTick(), location, sizeBytes);
    configurations.applyRecord(sealed);
    if (sealed.outcome() == null && sealed.attempt() == null && state.openAttempt() == null) {
      return;
    }
    state = ActivationRules.applyRecord(state, groupId, sealed);
    states.put(getEndTick(), state);
    if (state.newest().number() > epochs.getLast().number()) {
      epochs.addAll(state.listEpochsAfter(epochs.getLast().number()));
    }
  }

  private void restartAt(long tick, BaseState baseState) {
    records.restartAt(tick);
    configurations.restartFrom(baseState.configurations());
    state = baseState.activation();
    states.clear();
    states.put(tick, state);
    epochs.clear();
    epochs.addAll(state.listEpochsAfter(-1));
  }

  /** Returns the index of the last epoch that has activated by {@code tick}, or else 0. */
  private int findEpochIndex(long tick) {
    int index = epochs.size() - 1;
    while (index > 0 && epochs.get(index).activationTick() > tick) {
      index--;
    }
    return index;
  }

  private void startLoad(int index) {
    isLoading = true;
    readBatch(
        index,
        batch -> {
          isLoading = false;
          for (SealRecord loaded : batch) {
            loadedBytes +=
                loadedRecords.putLast(loaded.tick(), loaded) == null
                    ? RecordIndex.estimateBytes(loaded)
                    : 0;
          }
          while (loadedRecords.size() > MAX_LOADED_RECORD_COUNT
              || (loadedBytes > CACHED_LOAD_COUNT * MAX_LOAD_BYTES
                  && loadedRecords.size() > CACHED_LOAD_COUNT)) {
            loadedBytes -= RecordIndex.estimateBytes(loadedRecords.pollFirstEntry().getValue());
          }
          onLoaded.run();
        });
  }

  private void readBatch(int firstIndex, Consumer<List<SealRecord>> onRead) {
    int endIndex = firstIndex;
    for (long sizeBytes = 0;
        endIndex < Math.min(records.getCount(), firstIndex + RECORDS_PER_LOAD)
            && sizeBytes < MAX_LOAD_BYTES;
        endIndex++) {
      sizeBytes += records.getSizeBytes(endIndex);
    }
    context
        .sealLog()
        .readRecords(
            IntStream.range(firstIndex, endIndex).mapToObj(records::getLocation).toList(), onRead);
  }
}
