package io.bumpless.stream;

/**
 * The consecutive ticks of a stream that a node holds. Both bounds are 0 while they are unknown.
 */
public interface StreamSource {

  long getFirstTick();

  /** Returns the tick after the newest entry. */
  long getEndTick();

  /**
   * Makes {@code target} a view of the entry at {@code tick}.
   *
   * @return false if the tick is out of bounds, or if it is still being loaded; the owner then
   *     calls {@link Publication#resume} when it is in memory
   */
  boolean read(long tick, Entry target);
}
