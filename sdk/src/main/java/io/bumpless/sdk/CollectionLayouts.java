package io.bumpless.sdk;

/** Checks the arguments that the collections on top of tables share. */
final class CollectionLayouts {
  private CollectionLayouts() {}

  /** Returns an array that holds one record of the collection {@code name}. */
  static long[] allocateRecord(String name, int recordBytes, long capacity) {
    if (recordBytes < 1 || recordBytes > Table.MAX_RECORD_BYTES || recordBytes % Long.BYTES != 0) {
      throw new IllegalArgumentException(
          "%s has records of %d bytes; expected a multiple of 8 from 8 to %d"
              .formatted(name, recordBytes, Table.MAX_RECORD_BYTES));
    }
    if (capacity < 1) {
      throw new IllegalArgumentException(
          name + " has capacity=" + capacity + "; expected 1 or more");
    }
    return new long[recordBytes / Long.BYTES];
  }
}
