package io.bumpless.components.protection;

import java.util.ArrayList;
import java.util.List;

/**
 * A measurement that keeps a stage's timer running. It was beyond the threshold {@code ageTicks}
 * before the stage's last pickup, and has not been normal since.
 */
record Pickup(int id, int ageTicks) {
  /** One word of the state holds this many. */
  static final int MAX_COUNT = 3;

  static final int MAX_AGE_TICKS = 31;

  private static final int ID_BITS = 16;
  private static final int SLOT_BITS = 21;

  /** Packs the first {@link #MAX_COUNT} of {@code pickups}. */
  static long encodeList(List<Pickup> pickups) {
    long word = 0;
    for (int slot = 0; slot < Math.min(MAX_COUNT, pickups.size()); slot++) {
      Pickup pickup = pickups.get(slot);
      word |= ((long) pickup.ageTicks << ID_BITS | pickup.id) << (slot * SLOT_BITS);
    }
    return word;
  }

  static List<Pickup> decodeList(long word) {
    List<Pickup> pickups = new ArrayList<>();
    for (long rest = word; rest != 0; rest >>>= SLOT_BITS) {
      pickups.add(
          new Pickup((int) rest & ((1 << ID_BITS) - 1), (int) (rest >>> ID_BITS) & MAX_AGE_TICKS));
    }
    return pickups;
  }
}
