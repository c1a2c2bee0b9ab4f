package io.bumpless.stream;

import java.util.List;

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

  /** Adds the objects that {@link #handleEntries} uses to {@code objects}. */
  default void collectWorkingSet(List<Object> objects) {
    objects.add(this);
  }

  /** See {@link Prefetcher.Target#prefetchFields}. */
  default int prefetchFields() {
    return 0;
  }
}
