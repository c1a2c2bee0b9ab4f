package io.bumpless.stream;

import io.bumpless.stream.PublishedStream.Location;
import java.util.LinkedHashSet;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Connects publications and subscribers by stream. A subscriber's list of streams is independent of
 * how the node groups them into publications, so either can change without the other.
 */
final class PublicationIndex {
  /** All assemblers of the node share it, so that it stays in the cache. */
  final FrameBuilder builder = new FrameBuilder();

  private final Int2ObjectHashMap<PublishedStream> streamsById = new Int2ObjectHashMap<>();

  Publication addPublication(int[] streamIds, FrameSource source) {
    Publication publication = new Publication(streamIds, source, this);
    Set<Subscriber> subscribers = new LinkedHashSet<>();
    for (int slot = 0; slot < streamIds.length; slot++) {
      PublishedStream stream = getStream(streamIds[slot]);
      stream.addLocation(new Location(publication, slot));
      subscribers.addAll(stream.subscribers);
    }
    publication.subscribers.addAll(subscribers);
    subscribers.forEach(Subscriber::forgetSources);
    return publication;
  }

  void finishPublication(Publication publication) {
    for (int slot = 0; slot < publication.streamIds.length; slot++) {
      getStream(publication.streamIds[slot]).finishLocation(new Location(publication, slot));
    }
  }

  void removePublication(Publication publication) {
    publication.subscribers.clear();
    for (int slot = 0; slot < publication.streamIds.length; slot++) {
      PublishedStream stream = getStream(publication.streamIds[slot]);
      stream.removeLocation(new Location(publication, slot));
      removeIfUnused(stream);
    }
  }

  /** Returns the stream of each of {@code streamIds}. */
  PublishedStream[] addSubscriber(Subscriber subscriber, int[] streamIds) {
    PublishedStream[] streams = new PublishedStream[streamIds.length];
    for (int slot = 0; slot < streamIds.length; slot++) {
      streams[slot] = getStream(streamIds[slot]);
      streams[slot].subscribers.add(subscriber);
    }
    collectPublications(streams).forEach(publication -> publication.subscribers.add(subscriber));
    return streams;
  }

  void removeSubscriber(Subscriber subscriber, PublishedStream[] streams) {
    collectPublications(streams).forEach(publication -> publication.subscribers.remove(subscriber));
    for (PublishedStream stream : streams) {
      stream.subscribers.remove(subscriber);
      removeIfUnused(stream);
    }
  }

  private static Set<Publication> collectPublications(PublishedStream[] streams) {
    Set<Publication> publications = new LinkedHashSet<>();
    for (PublishedStream stream : streams) {
      stream.getLocations().forEach(location -> publications.add(location.publication()));
    }
    return publications;
  }

  private PublishedStream getStream(int streamId) {
    return streamsById.computeIfAbsent(streamId, PublishedStream::new);
  }

  private void removeIfUnused(PublishedStream stream) {
    if (stream.isUnused()) {
      streamsById.remove(stream.streamId);
    }
  }
}
