package io.bumpless.components.protection;

import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link Relay}. The stages of earlier releases have only the table "timer", so the
 * pickups take its first word, and the bits of the other two that no tick needs. A longer list is
 * in the table "pickups" instead, which only a stage of semantics version 0 may lack.
 */
final class RelayTimer {
  private static final int PICKUPS_OFFSET = 0;
  private static final int PICKUP_TICK_OFFSET = 8;
  private static final int LAST_TICK_OFFSET = 16;
  private static final int RECORD_BYTES = 24;

  /** At 1,000 Hz, this lasts until the year 2527. */
  private static final int TICK_BITS = 44;

  private static final long TICK_MASK = (1L << TICK_BITS) - 1;
  private static final int SPARE_BITS = Long.SIZE - TICK_BITS;
  private static final int MAX_INLINE_BITS = Long.SIZE + 2 * SPARE_BITS;

  /**
   * Holds every phasor of the largest frame with an age of up to 3 ticks, or 3,000 with any age.
   */
  private static final int MAX_OVERFLOW_WORDS = 4096;

  private final Table table;
  private final @Nullable Table overflow;

  RelayTimer(Setup setup, boolean hasSeveralMeasurements) {
    table = setup.declareTable("timer", RECORD_BYTES, 1);
    if (!hasSeveralMeasurements) {
      overflow = null;
    } else if (setup.getSemanticsVersion() == 0) {
      overflow = setup.declareOptionalTable("pickups", Long.BYTES, MAX_OVERFLOW_WORDS);
    } else {
      overflow = setup.declareGrowableTable("pickups", Long.BYTES, MAX_OVERFLOW_WORDS);
    }
  }

  long getPickupTick() {
    return table.getLong(0, PICKUP_TICK_OFFSET) & TICK_MASK;
  }

  long getLastTick() {
    return table.getLong(0, LAST_TICK_OFFSET) & TICK_MASK;
  }

  List<Pickup> readPickups() {
    long lowBits = table.getLong(0, PICKUPS_OFFSET);
    if (lowBits != 0) {
      long highBits =
          (table.getLong(0, PICKUP_TICK_OFFSET) >>> TICK_BITS)
              | (table.getLong(0, LAST_TICK_OFFSET) >>> TICK_BITS << SPARE_BITS);
      return Pickup.decodeList(BitSet.valueOf(new long[] {lowBits, highBits}));
    }
    if (overflow == null || !hasPickups(overflow)) {
      return new ArrayList<>();
    }
    long[] words = new long[(int) overflow.getRecordCount()];
    overflow.getLongs(0, 0, words, 0, words.length);
    return Pickup.decodeList(BitSet.valueOf(words));
  }

  /** Omits the last of {@code pickups} if they do not all fit. */
  void writeState(Collection<Pickup> pickups, long pickupTick, long lastTick) {
    boolean hasOverflowTable = overflow != null && overflow.isPresent();
    BitSet bits =
        Pickup.encodeList(
            pickups, hasOverflowTable ? MAX_OVERFLOW_WORDS * Long.SIZE : MAX_INLINE_BITS);
    boolean isInline = bits.length() <= MAX_INLINE_BITS;
    long[] words = isInline ? bits.toLongArray() : new long[0];
    long highBits = words.length > 1 ? words[1] : 0;
    table.setLong(0, PICKUPS_OFFSET, words.length > 0 ? words[0] : 0);
    table.setLong(0, PICKUP_TICK_OFFSET, (highBits << TICK_BITS) | pickupTick);
    table.setLong(0, LAST_TICK_OFFSET, (highBits >>> SPARE_BITS << TICK_BITS) | lastTick);
    if (overflow != null && (!isInline || hasPickups(overflow))) {
      replaceWords(overflow, isInline ? new long[0] : bits.toLongArray());
    }
  }

  private static boolean hasPickups(Table overflow) {
    return overflow.isPresent() && overflow.getRecordCount() > 0 && overflow.getLong(0, 0) != 0;
  }

  private static void replaceWords(Table overflow, long[] words) {
    overflow.grow(Math.max(0, words.length - overflow.getRecordCount()));
    int wordCount = (int) overflow.getRecordCount();
    overflow.setLongs(0, 0, Arrays.copyOf(words, wordCount), 0, wordCount);
  }
}
