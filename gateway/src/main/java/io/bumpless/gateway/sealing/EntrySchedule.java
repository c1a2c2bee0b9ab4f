package io.bumpless.gateway.sealing;

import io.bumpless.model.Timing;
import io.bumpless.protocol.GroupMessage;
import io.bumpless.protocol.SealRecord;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the ticks whose records carry entries: steps of an activation, and changes of the
 * configuration.
 *
 * <p>Members learn of such an entry at different times, and records that differ cost a further
 * round while a member is down. So a member announces an entry for the first tick that its peers
 * cannot have started when the announcement arrives, and every member includes what was announced.
 */
final class EntrySchedule {
  /** Added to the link delay, for the members' different times of starting a tick. */
  private static final long TOLERANCE_NS = 2_000_000;

  /** An announcement further ahead is dropped, and repeated by its sender. */
  private static final int MAX_LEAD_TICKS = 4096;

  private final Members members;
  private final DecidedLog decided;
  private final LongFunction<SealRecord> entrySource;
  private final NavigableMap<Long, SealRecord> entriesByTick = new TreeMap<>();
  private long announcedTick;
  private long lastStartNs;

  /**
   * {@code entrySource} returns a record with the entries that are due at a tick, and no inputs.
   */
  EntrySchedule(Members members, DecidedLog decided, LongFunction<SealRecord> entrySource) {
    this.members = members;
    this.decided = decided;
    this.entrySource = entrySource;
  }

  /** Announces the pending entries, when {@code nextTick} is the next that this member starts. */
  void announceEntries(long nextTick, Timing timing, long nowNs) {
    long periodNs = 1000 * timing.getStartUs(1);
    long arrivalNs =
        Math.clamp(nowNs - lastStartNs, 0, periodNs) + members.getMaxDelayNs() + TOLERANCE_NS;
    long tick = nextTick + arrivalNs / periodNs;
    // Until the last announced tick is decided, the same entries would seem to be due again.
    if (tick <= announcedTick || announcedTick >= decided.getEndTick()) {
      return;
    }
    SealRecord entries = entrySource.apply(tick);
    if (entries.hasEntries()) {
      announcedTick = tick;
      addEntries(entries, nextTick);
      members.sendToMembers(nextTick, new GroupMessage.AnnounceEntries(entries));
    }
  }

  void addEntries(SealRecord entries, long nextTick) {
    entriesByTick.headMap(nextTick).clear();
    if (entries.tick() >= nextTick && entries.tick() < nextTick + MAX_LEAD_TICKS) {
      entriesByTick.merge(entries.tick(), entries, SealRecords::merge);
    }
  }

  /** Returns the first tick from {@code tick} on that has entries, or {@link Long#MAX_VALUE}. */
  long findEntryTick(long tick) {
    Long entryTick = entriesByTick.ceilingKey(tick);
    return entryTick == null ? Long.MAX_VALUE : entryTick;
  }

  /** Returns the entries of {@code tick}, which this member starts now, or null. */
  @Nullable SealRecord takeEntries(long tick, long nowNs) {
    lastStartNs = nowNs;
    return entriesByTick.isEmpty() ? null : entriesByTick.remove(tick);
  }
}
