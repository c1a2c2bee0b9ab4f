package io.bumpless.worker.replica;

import org.jspecify.annotations.Nullable;

/** The next tick of one replica: its own, or that of the {@link TickCursor} that it has joined. */
final class TickPosition {
  /** That of the fragment that steps the replica, or has stepped it last. */
  private @Nullable TickCursor cursor;

  private int slot;
  private long ownNextTick = Replica.UNKNOWN_TICK;

  /** Apart from the steps of {@link #cursor}. */
  private long firstUncomputedTick;

  long getNextTick() {
    return cursor == null ? ownNextTick : cursor.getNextTick();
  }

  void setNextTick(long tick) {
    leaveCursor();
    ownNextTick = tick;
  }

  long getFirstUncomputedTick() {
    return Math.max(firstUncomputedTick, cursor == null ? 0 : cursor.getSteppedEndTick());
  }

  /** Records that this worker may have computed any tick before {@code endTick}. */
  void recordComputedTicks(long endTick) {
    firstUncomputedTick = Math.max(firstUncomputedTick, endTick);
  }

  boolean isStepping() {
    return cursor != null && cursor.isStepping();
  }

  /** Returns true if a cursor stands for the replica in the progress of its region. */
  boolean isReportedByCursor() {
    return cursor != null && cursor.isReportingProgress();
  }

  boolean hasCursor(TickCursor expected) {
    return cursor == expected;
  }

  void joinCursor(TickCursor newCursor, int newSlot) {
    leaveCursor();
    cursor = newCursor;
    slot = newSlot;
  }

  void leaveCursor() {
    if (cursor != null) {
      ownNextTick = cursor.getNextTick();
      recordComputedTicks(cursor.getSteppedEndTick());
      cursor.close();
      cursor = null;
    }
  }

  void observeTicks() {
    if (cursor != null) {
      cursor.addObserver(slot);
    }
  }
}
