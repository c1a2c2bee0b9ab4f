package io.bumpless.stream;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The publications that have values of one stream. Each change can finish one, and those stay until
 * the next cut. They are kept apart, so that a live tick does not visit them.
 */
final class PublishedStream {
  /** The stream is in {@code slot} of the frames of {@code publication}. */
  record Location(Publication publication, int slot) {}

  final int streamId;
  final List<Subscriber> subscribers = new ArrayList<>(0);

  /** Those of the finished publications in the order of finishing, and then the others by age. */
  private final List<Location> locations = new ArrayList<>(1);

  private int finishedCount;

  /** Caches {@link #getFinishedEndTick}; negative if it must be recomputed. */
  private long finishedEndTick;

  PublishedStream(int streamId) {
    this.streamId = streamId;
  }

  List<Location> getLocations() {
    return locations;
  }

  boolean isUnused() {
    return locations.isEmpty() && subscribers.isEmpty();
  }

  void addLocation(Location location) {
    locations.add(location);
  }

  void finishLocation(Location location) {
    locations.remove(locations.lastIndexOf(location));
    locations.add(finishedCount++, location);
    finishedEndTick = Math.max(getFinishedEndTick(), location.publication.source.getEndTick());
  }

  void removeLocation(Location location) {
    int index = locations.indexOf(location);
    locations.remove(index);
    if (index < finishedCount) {
      finishedCount--;
      finishedEndTick = -1;
    }
  }

  /** Returns the tick after the newest value. */
  long getEndTick() {
    return Math.max(getFinishedEndTick(), findEndTick(finishedCount, locations.size()));
  }

  /** Returns the newest location that has {@code tick}, or null. */
  @Nullable Location findLocation(long tick) {
    for (int index = locations.size() - 1; index >= getFirstIndex(tick); index--) {
      if (locations.get(index).publication.containsTick(tick)) {
        return locations.get(index);
      }
    }
    return null;
  }

  /**
   * Returns true if {@code publication} is unfinished, and no other can have a tick from {@code
   * tick} on.
   */
  boolean isSoleSource(@Nullable Publication publication, long tick) {
    return locations.size() == finishedCount + 1
        && locations.getLast().publication == publication
        && tick >= getFinishedEndTick();
  }

  /** Returns true if this node has passed {@code tick} and does not retain it. */
  boolean isExpired(long tick) {
    boolean hasPassed = false;
    for (int index = locations.size() - 1; index >= getFirstIndex(tick); index--) {
      FrameSource source = locations.get(index).publication.source;
      if (source.getFirstTick() > tick) {
        hasPassed |= source.getFirstTick() != Long.MAX_VALUE;
      } else if (index >= finishedCount || tick < source.getEndTick()) {
        return false;
      }
    }
    return hasPassed;
  }

  /** Returns the index of the first location that may have {@code tick}. */
  private int getFirstIndex(long tick) {
    return tick < getFinishedEndTick() ? 0 : finishedCount;
  }

  /** Returns the tick after the newest value of the finished publications. */
  private long getFinishedEndTick() {
    if (finishedEndTick < 0) {
      finishedEndTick = findEndTick(0, finishedCount);
    }
    return finishedEndTick;
  }

  private long findEndTick(int fromIndex, int toIndex) {
    long endTick = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      endTick = Math.max(endTick, locations.get(index).publication.source.getEndTick());
    }
    return endTick;
  }
}
