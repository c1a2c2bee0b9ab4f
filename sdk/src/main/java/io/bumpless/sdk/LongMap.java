package io.bumpless.sdk;

import java.util.Arrays;
import java.util.Objects;

/**
 * A map from long keys to fixed-size records. The entries have the indexes 0 to size - 1, which
 * stay valid until the next {@link #remove}.
 *
 * <p>The values are the table {@code name}, which a migration can convert. A migration may also
 * raise {@code maxSize}. The map uses linear hashing: each insertion splits at most one bucket, so
 * no step pays for a whole rehash, and memory follows the size.
 */
public final class LongMap {
  /** The index of a key that is not in the map. */
  public static final long NOT_FOUND = -1;

  // Record i of the link table holds the key and successor of entry i, and the head of bucket i.
  // A link is an entry's index + 1, so that a zero record is an empty bucket.
  private static final int KEY = 0;
  private static final int NEXT = 8;
  private static final int HEAD = 16;
  private static final int LINK_RECORD_BYTES = 24;

  private final Table values;
  private final Table links;
  private final Table size;
  private final long[] value;

  /** Declares the tables; {@code valueBytes} must be a multiple of 8. */
  public LongMap(Setup setup, String name, int valueBytes, long maxSize) {
    value = CollectionLayouts.allocateRecord(name, valueBytes, maxSize);
    values = setup.declareGrowableTable(name, valueBytes, maxSize);
    links = setup.declareGrowableTable(name + ".links", LINK_RECORD_BYTES, maxSize);
    size = setup.declareTable(name + ".size", Long.BYTES, 1);
  }

  /** Returns the table that holds the value of each entry at its index. */
  public Table getValues() {
    return values;
  }

  public long getSize() {
    return size.getLong(0, 0);
  }

  public long getKey(long index) {
    return links.getLong(Objects.checkIndex(index, getSize()), KEY);
  }

  /** Returns the index of {@code key}, or {@link #NOT_FOUND}. */
  public long findIndex(long key) {
    long index = getSize() == 0 ? NOT_FOUND : getLink(getBucket(key), HEAD);
    while (index != NOT_FOUND && links.getLong(index, KEY) != key) {
      index = getLink(index, NEXT);
    }
    return index;
  }

  /**
   * Returns the index of {@code key}, after adding it with a zero value if it is new.
   *
   * @throws IllegalStateException if the map is full
   */
  public long findOrInsert(long key) {
    long index = findIndex(key);
    if (index != NOT_FOUND) {
      return index;
    }
    index = getSize();
    if (index == links.getRecordCount()) {
      values.grow(1);
      splitIntoBucket(links.grow(1));
    }
    size.setLong(0, 0, index + 1);
    Arrays.fill(value, 0);
    storeEntry(index, key);
    return index;
  }

  /** Removes {@code key}, and gives its index to the last entry. Returns false if it is missing. */
  public boolean remove(long key) {
    long index = findIndex(key);
    if (index == NOT_FOUND) {
      return false;
    }
    unlinkEntry(index);
    long lastIndex = getSize() - 1;
    if (index != lastIndex) {
      unlinkEntry(lastIndex);
      values.getLongs(lastIndex, 0, value, 0, value.length);
      storeEntry(index, getKey(lastIndex));
    }
    size.setLong(0, 0, lastIndex);
    return true;
  }

  private void storeEntry(long index, long key) {
    values.setLongs(index, 0, value, 0, value.length);
    links.setLong(index, KEY, key);
    linkEntry(index);
  }

  /** Redistributes the one bucket that shares its low bits with {@code newBucket}. */
  private void splitIntoBucket(long newBucket) {
    long oldBucket = newBucket - Long.highestOneBit(newBucket);
    long index = getLink(oldBucket, HEAD);
    setLink(oldBucket, HEAD, NOT_FOUND);
    while (index != NOT_FOUND) {
      long nextIndex = getLink(index, NEXT);
      linkEntry(index);
      index = nextIndex;
    }
  }

  private void linkEntry(long index) {
    long bucket = getBucket(getKey(index));
    setLink(index, NEXT, getLink(bucket, HEAD));
    setLink(bucket, HEAD, index);
  }

  private void unlinkEntry(long index) {
    long holder = getBucket(getKey(index));
    int field = HEAD;
    while (getLink(holder, field) != index) {
      holder = getLink(holder, field);
      field = NEXT;
    }
    setLink(holder, field, getLink(index, NEXT));
  }

  private long getBucket(long key) {
    long hash = (key ^ (key >>> 32)) * 0x9E3779B97F4A7C15L;
    long bucketCount = links.getRecordCount();
    long highBit = Long.highestOneBit(bucketCount);
    // The high bits of a product are the well-mixed ones.
    long bucket = Long.reverse(hash) & (2 * highBit - 1);
    return bucket < bucketCount ? bucket : bucket - highBit;
  }

  private long getLink(long index, int field) {
    return links.getLong(index, field) - 1;
  }

  private void setLink(long index, int field, long targetIndex) {
    links.setLong(index, field, targetIndex + 1);
  }
}
