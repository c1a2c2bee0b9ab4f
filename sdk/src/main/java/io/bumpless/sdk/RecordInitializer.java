package io.bumpless.sdk;

/**
 * Computes the initial content of a record, as a pure function of its index and the parameters. The
 * runtime initializes a large table in ranges, in the background.
 */
@FunctionalInterface
public interface RecordInitializer {

  /** Fills {@code record}, which starts as zeros. */
  void initialize(long index, WritableBytes record);
}
