package io.bumpless.stream;

/** A local consumer of a {@link Subscription}. */
public interface StreamReader {

  /** The required tick of a reader that uses whichever recent entries arrive. */
  long LATEST = Long.MAX_VALUE;

  /**
   * Returns the tick from which this reader needs every entry of {@code subscription}, or {@link
   * #LATEST}. After lowering it, the reader calls {@link Subscription#refresh}.
   */
  long getRequiredTick(Subscription subscription);

  /**
   * Reports that the end tick of {@code subscription} advanced. It must not subscribe or
   * unsubscribe.
   */
  void handleEntries(Subscription subscription);

  /**
   * Reads the memory that {@link #handleEntries} will use into the cache. The result has no
   * meaning.
   */
  default long prefetch() {
    return 0;
  }
}
