package io.bumpless.stream;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Allocates the entry slots of one node's {@link StreamBuffer}s.
 *
 * <p>Buffers of equal capacity share a slab in tick-major order, so one tick's entries of many
 * streams lie on one memory page. See journal/cycle-path-cpu.md.
 */
final class SlotPool {
  static final int HEADER_WORDS = 5;
  static final int PAYLOAD_BYTES = 112;

  private static final int MAX_SLAB_SLOTS = 4096;
  private static final int MAX_COLUMN_COUNT = 32;

  /** One buffer's slots: that of row {@code r} has the index {@code r * columnCount + index}. */
  record Column(Slab slab, int index) {}

  /** A matrix of slots, with a row per tick and a column per buffer. */
  static final class Slab {
    final int rowCount;
    final int columnCount;
    final long[] headers;
    final byte[] payloads;
    private final BitSet usedColumns = new BitSet();

    private Slab(int rowCount) {
      this.rowCount = rowCount;
      columnCount = Math.clamp(MAX_SLAB_SLOTS / rowCount, 1, MAX_COLUMN_COUNT);
      headers = new long[rowCount * columnCount * HEADER_WORDS];
      payloads = new byte[rowCount * columnCount * PAYLOAD_BYTES];
    }
  }

  private final Map<Integer, SequencedSet<Slab>> partialSlabsByRowCount = new HashMap<>();

  /**
   * Garbage that the next backlog reuses, unless a full collection comes first. Each backlog would
   * otherwise grow the old generation, and touching new pages pauses the node.
   */
  private final Map<Integer, Deque<WeakReference<Slab>>> emptySlabsByRowCount = new HashMap<>();

  Column allocateColumn(int rowCount) {
    SequencedSet<Slab> partialSlabs = getPartialSlabs(rowCount);
    if (partialSlabs.isEmpty()) {
      partialSlabs.add(allocateSlab(rowCount));
    }
    Slab slab = partialSlabs.getFirst();
    int index = slab.usedColumns.nextClearBit(0);
    slab.usedColumns.set(index);
    if (slab.usedColumns.cardinality() == slab.columnCount) {
      partialSlabs.remove(slab);
    }
    return new Column(slab, index);
  }

  void releaseColumn(Column column) {
    Slab slab = column.slab();
    slab.usedColumns.clear(column.index());
    if (slab.usedColumns.isEmpty()) {
      getPartialSlabs(slab.rowCount).remove(slab);
      getEmptySlabs(slab.rowCount).push(new WeakReference<>(slab));
    } else {
      getPartialSlabs(slab.rowCount).add(slab);
    }
  }

  private Slab allocateSlab(int rowCount) {
    Deque<WeakReference<Slab>> emptySlabs = getEmptySlabs(rowCount);
    while (!emptySlabs.isEmpty()) {
      Slab slab = emptySlabs.pop().get();
      if (slab != null) {
        return slab;
      }
    }
    return new Slab(rowCount);
  }

  private Deque<WeakReference<Slab>> getEmptySlabs(int rowCount) {
    return emptySlabsByRowCount.computeIfAbsent(rowCount, _ -> new ArrayDeque<>());
  }

  private SequencedSet<Slab> getPartialSlabs(int rowCount) {
    return partialSlabsByRowCount.computeIfAbsent(rowCount, _ -> new LinkedHashSet<>());
  }
}
