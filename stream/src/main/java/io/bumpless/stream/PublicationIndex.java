package io.bumpless.stream;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values that this node publishes by stream and tick. A subscriber's list of streams is
 * independent of how the node groups them into publications, so either can change without the
 * other.
 */
final class PublicationIndex {
  private record Location(Publication publication, int slot) {}

  /** A stream that this node publishes, or is asked for. */
  static final class Entry {
    private final int streamId;

    /** Newest first. */
    private Location[] locations = {};

    private final List<Subscriber> subscribers = new ArrayList<>(0);

    private Entry(int streamId) {
      this.streamId = streamId;
    }

    /** Returns the tick after the newest value. */
    long getEndTick() {
      long endTick = 0;
      for (Location location : locations) {
        endTick = Math.max(endTick, location.publication.source.getEndTick());
      }
      return endTick;
    }

    /** Returns true if this node has passed {@code tick} and does not retain it. */
    boolean isExpired(long tick) {
      boolean hasPassed = false;
      for (Location location : locations) {
        FrameSource source = location.publication.source;
        if (source.getFirstTick() > tick) {
          hasPassed |= source.getFirstTick() != Long.MAX_VALUE;
        } else if (!location.publication.isFinished || tick < source.getEndTick()) {
          return false;
        }
      }
      return hasPassed;
    }
  }

  private final Int2ObjectHashMap<Entry> entries = new Int2ObjectHashMap<>();
  private final FrameBuilder builder = new FrameBuilder();
  private long readId;

  Publication addPublication(int[] streamIds, FrameSource source) {
    Publication publication = new Publication(streamIds, source, this);
    Set<Subscriber> subscribers = new LinkedHashSet<>();
    for (int slot = 0; slot < streamIds.length; slot++) {
      Entry entry = getEntry(streamIds[slot]);
      entry.locations =
          Stream.concat(Stream.of(new Location(publication, slot)), Arrays.stream(entry.locations))
              .toArray(Location[]::new);
      subscribers.addAll(entry.subscribers);
    }
    publication.subscribers.addAll(subscribers);
    return publication;
  }

  void removePublication(Publication publication) {
    publication.subscribers.clear();
    for (int streamId : publication.streamIds) {
      Entry entry = getEntry(streamId);
      entry.locations =
          Arrays.stream(entry.locations)
              .filter(location -> location.publication != publication)
              .toArray(Location[]::new);
      removeIfUnused(entry);
    }
  }

  /** Returns the entry of each of {@code streamIds}. */
  Entry[] addSubscriber(Subscriber subscriber, int[] streamIds) {
    Entry[] streams = new Entry[streamIds.length];
    for (int slot = 0; slot < streamIds.length; slot++) {
      streams[slot] = getEntry(streamIds[slot]);
      streams[slot].subscribers.add(subscriber);
      for (Location location : streams[slot].locations) {
        List<Subscriber> subscribers = location.publication.subscribers;
        if (subscribers.isEmpty() || subscribers.getLast() != subscriber) {
          subscribers.add(subscriber);
        }
      }
    }
    return streams;
  }

  void removeSubscriber(Subscriber subscriber, Entry[] streams) {
    for (Entry entry : streams) {
      entry.subscribers.remove(subscriber);
      for (Location location : entry.locations) {
        location.publication.subscribers.remove(subscriber);
      }
      removeIfUnused(entry);
    }
  }

  /**
   * Returns the frame of {@code streams} at {@code tick}, valid until the next call, or null if a
   * value is missing.
   */
  @Nullable Frame assembleFrame(Entry[] streams, long tick) {
    readId++;
    builder.startFrame(tick, tick + Integer.MAX_VALUE, 0, streams.length);
    for (int slot = 0; slot < streams.length; slot++) {
      if (!copyValue(streams[slot], tick, slot == 0)) {
        return null;
      }
    }
    return builder.getFrame();
  }

  private boolean copyValue(Entry entry, long tick, boolean isFirst) {
    Frame assembled = builder.getFrame();
    for (Location location : entry.locations) {
      Frame frame = location.publication.findFrame(tick, readId);
      if (frame != null && (isFirst || frame.epoch == assembled.epoch)) {
        assembled.setHeader(tick, Math.min(assembled.endTick, frame.endTick), frame.epoch);
        builder.copySlot(frame, location.slot);
        return true;
      }
    }
    return false;
  }

  private Entry getEntry(int streamId) {
    Entry entry = entries.get(streamId);
    if (entry == null) {
      entry = new Entry(streamId);
      entries.put(streamId, entry);
    }
    return entry;
  }

  private void removeIfUnused(Entry entry) {
    if (entry.locations.length == 0 && entry.subscribers.isEmpty()) {
      entries.remove(entry.streamId);
    }
  }
}
