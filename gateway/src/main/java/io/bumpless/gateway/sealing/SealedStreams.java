package io.bumpless.gateway.sealing;

import io.bumpless.model.Value;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import io.bumpless.stream.ActivationFrames;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.FrameSource;
import io.bumpless.stream.Publication;
import io.bumpless.stream.StreamHub;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Publishes a group's released ticks to workers: the sealed inputs of each revision, and the epoch.
 */
final class SealedStreams {
  private final StreamHub hub;
  private final Tracer tracer;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final Publication epochPublication;
  private final SortedMap<Long, Publication> publicationsByEpoch = new TreeMap<>();
  private long publishedEndTick;

  /** The epochs before this one have all their ticks published. */
  private long finishedEndEpoch;

  SealedStreams(StreamHub hub, Tracer tracer, DecidedLog decided, GroupTimeline timeline) {
    this.hub = hub;
    this.tracer = tracer;
    this.decided = decided;
    this.timeline = timeline;
    epochPublication = hub.publish(new int[] {timeline.getPlan().groupId()}, new EpochSource());
  }

  /** Publishes the inputs of {@code revisions}, and no others. Without any, the group has ended. */
  void applyRevisions(List<GroupRevision> revisions) {
    Map<Long, Publication> unplanned = new TreeMap<>(publicationsByEpoch);
    for (GroupRevision revision : revisions) {
      long epoch = revision.epoch().number();
      if (unplanned.remove(epoch) == null) {
        int[] streamIds =
            revision.getSealedStreamIds().stream().mapToInt(Integer::intValue).toArray();
        publicationsByEpoch.put(epoch, hub.publish(streamIds, new InputSource(epoch, streamIds)));
      }
    }
    unplanned.values().forEach(Publication::close);
    publicationsByEpoch.keySet().removeAll(unplanned.keySet());
    if (revisions.isEmpty()) {
      epochPublication.close();
    }
  }

  /** Sends the ticks that were released since the last call. Returns false if there are none. */
  boolean publishReleasedTicks() {
    long endTick = timeline.getReleasedEndTick();
    if (endTick == publishedEndTick) {
      return false;
    }
    long firstEpoch = decided.getEpochAt(Math.min(publishedEndTick, endTick - 1)).number();
    tracer.recordRange(
        EventKind.SEALED, timeline.getPlan().groupId(), publishedEndTick, endTick, Tracer.NO_PEER);
    publishedEndTick = endTick;
    long lastEpoch = decided.getEpochAt(endTick - 1).number();
    if (lastEpoch > finishedEndEpoch) {
      publicationsByEpoch.headMap(lastEpoch).values().forEach(Publication::finish);
      finishedEndEpoch = lastEpoch;
    }
    publicationsByEpoch.subMap(firstEpoch, lastEpoch + 1).values().forEach(Publication::sendFrames);
    epochPublication.sendFrames();
    return true;
  }

  void handleLoadedRecords() {
    publicationsByEpoch.values().forEach(Publication::sendFrames);
  }

  private final class EpochSource implements FrameSource {
    @Override
    public long getFirstTick() {
      return Math.max(timeline.getFirstTick(), publishedEndTick - 1);
    }

    @Override
    public long getEndTick() {
      return publishedEndTick;
    }

    @Override
    public boolean readFrame(long tick, Frame target) {
      ActivationFrames.writeEpoch(tick, decided.getEpochAt(tick), target);
      return tick >= getFirstTick() && tick < publishedEndTick;
    }
  }

  private final class InputSource implements FrameSource {
    private final long epoch;
    private final int[] streamIds;
    private final FrameBuilder builder = new FrameBuilder();
    private final Value input = new Value();

    InputSource(long epoch, int[] streamIds) {
      this.epoch = epoch;
      this.streamIds = streamIds;
    }

    @Override
    public long getFirstTick() {
      return Math.max(decided.getFirstTickFrom(epoch), timeline.getFirstTick());
    }

    @Override
    public long getEndTick() {
      return getFirstTick() == Epoch.NOT_ACTIVATED
          ? 0
          : Math.min(publishedEndTick, decided.getFirstTickFrom(epoch + 1));
    }

    @Override
    public boolean readFrame(long tick, Frame target) {
      if (tick < getFirstTick()
          || tick >= getEndTick()
          || (builder.getFrame().getTick() != tick && !buildFrame(tick))) {
        return false;
      }
      builder.exposeAs(target);
      return true;
    }

    private boolean buildFrame(long tick) {
      SealRecord sealed = decided.read(tick);
      if (sealed == null) {
        return false;
      }
      builder.startFrame(
          tick,
          Math.clamp(decided.getEmptyEndTick(tick), tick + 1, getEndTick()),
          epoch,
          streamIds.length);
      for (int streamId : streamIds) {
        sealed.readInput(streamId, input);
        builder.addValue(input, 0, 0);
      }
      return true;
    }
  }
}
