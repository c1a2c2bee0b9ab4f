package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.ActivationAttempt;
import io.bumpless.protocol.ActivationState;
import io.bumpless.protocol.Ballot;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.SealRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The decided records of one group from its last cut on, without gaps, and the epochs that they
 * activate. Recent records are in memory; older ones are read from the seal log when a replay asks
 * for them.
 */
final class DecidedLog {
  /** Logged with a fetched record. It is decided, so any later proposer may adopt it. */
  private static final Ballot DECIDED_BALLOT = new Ballot(Long.MAX_VALUE, 0, 0);

  private static final int RECENT_RECORD_COUNT = 16;
  private static final int RECORDS_PER_LOAD = 64;
  private static final int MAX_LOADED_RECORD_COUNT = 8 * RECORDS_PER_LOAD;

  private final int groupId;
  private final SealingContext context;
  private final Runnable onLoaded;
  private final @Nullable SealRecord[] recentRecords = new SealRecord[RECENT_RECORD_COUNT];
  private final SequencedMap<Long, SealRecord> loadedRecords = new LinkedHashMap<>();

  /**
   * The activation state before each tick at which it differs from that before the previous tick.
   */
  private final NavigableMap<Long, ActivationState> states = new TreeMap<>();

  /** The epochs with a go, ascending, from the one in force at the first tick. */
  private final List<Epoch> epochs = new ArrayList<>();

  private LongArrayList positions = new LongArrayList();
  private ActivationState state = ActivationState.INITIAL;
  private long firstTick;
  private boolean isLoading;

  DecidedLog(StoredGroup stored, long groupFirstTick, SealingContext context, Runnable onLoaded) {
    this.groupId = stored.groupId;
    this.context = context;
    this.onLoaded = onLoaded;
    SealLogEntry.Base base =
        Objects.requireNonNullElse(
            stored.base, new SealLogEntry.Base(groupId, groupFirstTick, ActivationState.INITIAL));
    restartAt(base.firstTick(), base.state());
    for (StoredGroup.Logged logged; (logged = stored.decided.get(getEndTick())) != null; ) {
      applyRecord(logged.proposal().sealRecord(), logged.position());
    }
  }

  long getFirstTick() {
    return firstTick;
  }

  long getEndTick() {
    return firstTick + positions.size();
  }

  /** Returns the state after the last decided record. */
  ActivationState getState() {
    return state;
  }

  /** Returns the state before the first tick. */
  ActivationState getBaseState() {
    return states.firstEntry().getValue();
  }

  /** Returns the epoch of {@code tick}, by the records decided so far. Number 0 means none. */
  Epoch getEpochAt(long tick) {
    int index = epochs.size() - 1;
    while (index > 0 && epochs.get(index).activationTick() > tick) {
      index--;
    }
    return epochs.get(index);
  }

  /**
   * Returns the first tick whose epoch is at least {@code epochNumber}, or {@link
   * Epoch#NOT_ACTIVATED}.
   */
  long getFirstTickFrom(long epochNumber) {
    for (int index = 0; index < epochs.size(); index++) {
      if (epochs.get(index).number() >= epochNumber) {
        return epochs.get(index).activationTick();
      }
    }
    return Epoch.NOT_ACTIVATED;
  }

  /** Returns null if {@code tick} is out of range, or if it must first be loaded from disk. */
  @Nullable SealRecord read(long tick) {
    SealRecord recent = recentRecords[Math.floorMod(tick, RECENT_RECORD_COUNT)];
    if (recent != null && recent.tick() == tick && tick >= firstTick) {
      return recent;
    }
    if (tick < firstTick || tick >= getEndTick()) {
      return null;
    }
    SealRecord loaded = loadedRecords.get(tick);
    if (loaded == null && !isLoading) {
      startLoad(tick);
    }
    return loaded;
  }

  /** Adds the record of the end tick, which the seal log holds at {@code position}. */
  void append(SealRecord sealed, long position) {
    recentRecords[Math.floorMod(sealed.tick(), RECENT_RECORD_COUNT)] = sealed;
    context.sealLog().append(new SealLogEntry.Chosen(groupId, sealed.tick(), position));
    applyRecord(sealed, position);
    ActivationAttempt open = state.openAttempt();
    if (open != null && sealed.tick() >= open.epoch().activationTick()) {
      context.counters().increment(SealingCounters.Event.TICK_IN_DOUBT);
    }
  }

  /** Logs and adds the record of the end tick. */
  void appendFetched(SealRecord sealed) {
    GroupMessage.Proposal proposal = new GroupMessage.Proposal(DECIDED_BALLOT, sealed);
    append(sealed, context.sealLog().append(new SealLogEntry.Proposed(groupId, proposal)));
  }

  /** Continues at {@code tick}, because a peer has discarded everything before it. */
  void skipTo(long tick, ActivationState baseState) {
    context.counters().increment(SealingCounters.Event.BASE_INSTALLED);
    restartAt(tick, baseState);
    logBase();
  }

  /**
   * Discards the decided ticks before {@code tick}, and returns the lowest log position still
   * needed.
   */
  long discardBefore(long tick) {
    long newFirstTick = Math.clamp(tick, firstTick, getEndTick());
    long[] retained =
        Arrays.copyOfRange(
            positions.toLongArray(), (int) (newFirstTick - firstTick), positions.size());
    positions = new LongArrayList(retained, retained.length, LongArrayList.DEFAULT_NULL_VALUE);
    firstTick = newFirstTick;
    states.put(firstTick, requireNonNull(states.floorEntry(firstTick)).getValue());
    states.headMap(firstTick).clear();
    while (epochs.size() > 1 && epochs.get(1).activationTick() <= firstTick) {
      epochs.removeFirst();
    }
    loadedRecords.keySet().removeIf(loadedTick -> loadedTick < firstTick);
    long oldestPosition = logBase();
    for (long position : retained) {
      oldestPosition = Math.min(oldestPosition, position);
    }
    return oldestPosition;
  }

  private long logBase() {
    return context.sealLog().append(new SealLogEntry.Base(groupId, firstTick, getBaseState()));
  }

  private void applyRecord(SealRecord sealed, long position) {
    positions.addLong(position);
    if (sealed.outcome() == null && sealed.attempt() == null && state.openAttempt() == null) {
      return;
    }
    state = ActivationRules.applyRecord(state, groupId, sealed);
    states.put(getEndTick(), state);
    if (state.newest().number() > epochs.getLast().number()) {
      epochs.add(state.newest());
    }
  }

  private void restartAt(long tick, ActivationState baseState) {
    firstTick = tick;
    state = baseState;
    positions.clear();
    states.clear();
    states.put(tick, baseState);
    epochs.clear();
    epochs.add(baseState.previous());
    epochs.add(baseState.newest());
  }

  private void startLoad(long tick) {
    isLoading = true;
    long[] loadPositions = new long[(int) Math.min(RECORDS_PER_LOAD, getEndTick() - tick)];
    Arrays.setAll(loadPositions, index -> positions.getLong((int) (tick - firstTick) + index));
    context
        .sealLog()
        .readRecords(
            loadPositions,
            records -> {
              isLoading = false;
              records.forEach(loaded -> loadedRecords.putLast(loaded.tick(), loaded));
              while (loadedRecords.size() > MAX_LOADED_RECORD_COUNT) {
                loadedRecords.pollFirstEntry();
              }
              onLoaded.run();
            });
  }
}
