package io.bumpless.components.protection;

import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The state of a {@link Relay}. Running stages cannot change their tables, so the pickups take the
 * first word, and the bits of the other two that no tick needs.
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

  private final Table table;

  RelayTimer(Setup setup) {
    table = setup.declareTable("timer", RECORD_BYTES, 1);
  }

  long getPickupTick() {
    return table.getLong(0, PICKUP_TICK_OFFSET) & TICK_MASK;
  }

  long getLastTick() {
    return table.getLong(0, LAST_TICK_OFFSET) & TICK_MASK;
  }

  List<Pickup> readPickups() {
    long lowBits = table.getLong(0, PICKUPS_OFFSET);
    long highBits =
        (table.getLong(0, PICKUP_TICK_OFFSET) >>> TICK_BITS)
            | (table.getLong(0, LAST_TICK_OFFSET) >>> TICK_BITS << SPARE_BITS);
    return lowBits == 0
        ? new ArrayList<>()
        : Pickup.decodeList(BitSet.valueOf(new long[] {lowBits, highBits}));
  }

  /** Omits the last of {@code pickups} if they do not all fit. */
  void writeState(List<Pickup> pickups, long pickupTick, long lastTick) {
    long[] words = Pickup.encodeList(pickups, Long.SIZE + 2 * SPARE_BITS).toLongArray();
    long highBits = words.length > 1 ? words[1] : 0;
    table.setLong(0, PICKUPS_OFFSET, words.length > 0 ? words[0] : 0);
    table.setLong(0, PICKUP_TICK_OFFSET, (highBits << TICK_BITS) | pickupTick);
    table.setLong(0, LAST_TICK_OFFSET, (highBits >>> SPARE_BITS << TICK_BITS) | lastTick);
  }
}
