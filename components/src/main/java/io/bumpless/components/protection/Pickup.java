package io.bumpless.components.protection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;

/**
 * A measurement that keeps a stage's timer running. It was beyond the threshold {@code ageTicks}
 * before the stage's last pickup, and has not been normal since.
 *
 * <p>A list is stored in the order of its ids: the difference to the previous id, a bit that is set
 * if an age follows, and that age. Numbers have the Elias gamma code, so neighbours take two bits.
 */
record Pickup(int id, long ageTicks) {
  /** Packs as many of the first {@code pickups} as fit into {@code maxBitCount} bits. */
  static BitSet encodeList(Collection<Pickup> pickups, int maxBitCount) {
    for (int count = Math.min(pickups.size(), maxBitCount / 2); ; count -= 1 + count / 8) {
      // Sorting records would take a multiple of the execution budget.
      long[] sortKeys = new long[count];
      Iterator<Pickup> iterator = pickups.iterator();
      for (int index = 0; index < count; index++) {
        Pickup pickup = iterator.next();
        sortKeys[index] = (long) pickup.id << Integer.SIZE | pickup.ageTicks;
      }
      Arrays.sort(sortKeys);
      Cursor cursor = new Cursor(new BitSet());
      long previousId = 0;
      for (long sortKey : sortKeys) {
        long id = sortKey >>> Integer.SIZE;
        int ageTicks = (int) sortKey;
        cursor.writeNumber(id - previousId);
        cursor.writeBit(ageTicks > 0);
        if (ageTicks > 0) {
          cursor.writeNumber(ageTicks);
        }
        previousId = id;
      }
      if (cursor.bits.length() <= maxBitCount) {
        return cursor.bits;
      }
    }
  }

  static List<Pickup> decodeList(BitSet bits) {
    List<Pickup> pickups = new ArrayList<>();
    Cursor cursor = new Cursor(bits);
    int bitCount = bits.length();
    for (int id = 0; cursor.index < bitCount; ) {
      id += (int) cursor.readNumber();
      pickups.add(new Pickup(id, cursor.readBit() ? cursor.readNumber() : 0));
    }
    return pickups;
  }

  private static final class Cursor {
    final BitSet bits;
    int index;

    Cursor(BitSet bits) {
      this.bits = bits;
    }

    void writeBit(boolean isSet) {
      bits.set(index++, isSet);
    }

    boolean readBit() {
      return bits.get(index++);
    }

    /** Writes a zero for each bit after the highest, and then the bits of a positive number. */
    void writeNumber(long number) {
      int highestIndex = Long.SIZE - 1 - Long.numberOfLeadingZeros(number);
      index += highestIndex;
      for (int shift = highestIndex; shift >= 0; shift--) {
        writeBit(((number >>> shift) & 1) != 0);
      }
    }

    long readNumber() {
      int zeroCount = bits.get(index) ? 0 : Math.max(0, bits.nextSetBit(index) - index);
      index += zeroCount;
      long number = 0;
      for (int count = 0; count <= zeroCount; count++) {
        number = 2 * number + (readBit() ? 1 : 0);
      }
      return number;
    }
  }
}
