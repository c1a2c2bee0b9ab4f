package io.bumpless.gateway.sealing;

import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.SealRecord;
import io.bumpless.stream.Entry;
import io.bumpless.stream.Publication;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.StreamSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Publishes a group's released ticks to workers, as one stream per substation and delayed link. */
final class SealedStreams {
  private final StreamHub hub;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final List<SealedStream> streams = new ArrayList<>();
  private final Entry entry = new Entry();
  private long publishedEndTick;

  SealedStreams(StreamHub hub, DecidedLog decided, GroupTimeline timeline) {
    this.hub = hub;
    this.decided = decided;
    this.timeline = timeline;
  }

  /** Publishes the streams of {@code revisions}, and no others. */
  void applyRevisions(List<GroupRevision> revisions) {
    Map<Integer, SealedStream> unplanned = new TreeMap<>();
    streams.forEach(stream -> unplanned.put(stream.streamId, stream));
    Map<Integer, SealedStream> planned = new LinkedHashMap<>();
    for (int index = 0; index < revisions.size(); index++) {
      for (int streamId : revisions.get(index).getSealedStreamIds()) {
        SealedStream stream = planned.get(streamId);
        if (stream == null) {
          stream =
              Objects.requireNonNullElseGet(
                  unplanned.remove(streamId), () -> new SealedStream(streamId));
          stream.firstEpoch = revisions.get(index).epoch().number();
          planned.put(streamId, stream);
        }
        stream.endEpoch =
            index + 1 < revisions.size()
                ? revisions.get(index + 1).epoch().number()
                : Long.MAX_VALUE;
      }
    }
    unplanned.values().forEach(stream -> stream.publication.close());
    streams.clear();
    streams.addAll(planned.values());
  }

  /** Sends the ticks that were released since the last call. Returns false if there are none. */
  boolean publishReleasedTicks() {
    long endTick = timeline.getReleasedEndTick();
    if (endTick == publishedEndTick) {
      return false;
    }
    publishedEndTick = endTick;
    for (int index = 0; index < streams.size(); index++) {
      SealedStream stream = streams.get(index);
      if (stream.read(endTick - 1, entry)) {
        stream.publication.publish(entry);
      } else {
        stream.publication.resume();
      }
    }
    return true;
  }

  void handleLoadedRecords() {
    streams.forEach(stream -> stream.publication.resume());
  }

  private final class SealedStream implements StreamSource {
    final int streamId;
    final Publication publication;
    long firstEpoch;
    long endEpoch;

    SealedStream(int streamId) {
      this.streamId = streamId;
      this.publication = hub.publish(streamId, this);
    }

    @Override
    public long getFirstTick() {
      long activationTick = decided.getFirstTickFrom(firstEpoch);
      return activationTick == Epoch.NOT_ACTIVATED
          ? 0
          : Math.max(activationTick, timeline.getFirstTick());
    }

    @Override
    public long getEndTick() {
      long firstTick = getFirstTick();
      return firstTick == 0
          ? 0
          : Math.max(firstTick, Math.min(publishedEndTick, decided.getFirstTickFrom(endEpoch)));
    }

    @Override
    public boolean read(long tick, Entry target) {
      SealRecord sealed = tick < publishedEndTick ? decided.read(tick) : null;
      Epoch epoch = decided.getEpochAt(tick);
      if (sealed == null || epoch.number() < firstEpoch || epoch.number() >= endEpoch) {
        return false;
      }
      target.setHeader(tick, epoch.number(), epoch.activationTick(), 0);
      sealed.readInput(streamId, target.value());
      return true;
    }
  }
}
