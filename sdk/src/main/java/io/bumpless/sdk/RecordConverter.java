package io.bumpless.sdk;

/**
 * Converts a record to a new format, as a pure function of its index, its content and the
 * parameters. The runtime calls it in any order, and again for a record that changes meanwhile.
 */
@FunctionalInterface
public interface RecordConverter {

  /** Fills {@code target}, which starts as zeros. */
  void convert(long index, ReadableBytes source, WritableBytes target);
}
