package io.bumpless.gateway.sealing;

import io.bumpless.model.Value;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.SealRecord;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.FrameSource;
import io.bumpless.stream.Publication;
import io.bumpless.stream.StreamHub;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a group's sensor inputs, or its delayed links. Consecutive revisions with the same
 * streams share a publication, so most changes touch no subscriber.
 */
final class InputStreams {
  interface RecordReader {
    /** Returns a record with these streams' inputs of {@code tick}, or null if it is on disk. */
    @Nullable SealRecord readRecord(long tick);
  }

  private final StreamHub hub;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final Function<GroupRevision, IntStream> streamSelector;
  private final RecordReader reader;

  /** By epoch. Those before {@link #finishedCount} have all their ticks published. */
  private final List<InputSource> sources = new ArrayList<>();

  private int finishedCount;
  private long publishedEndTick;

  /** The epoch of the newest published tick. No plan changes the revisions up to it. */
  private long publishedEpoch = -1;

  InputStreams(
      StreamHub hub,
      DecidedLog decided,
      GroupTimeline timeline,
      Function<GroupRevision, IntStream> streamSelector,
      RecordReader reader) {
    this.hub = hub;
    this.decided = decided;
    this.timeline = timeline;
    this.streamSelector = streamSelector;
    this.reader = reader;
  }

  long getEndTick() {
    return publishedEndTick;
  }

  /** Publishes the inputs of {@code revisions}, and no others. Without any, the group has ended. */
  void applyRevisions(List<GroupRevision> revisions) {
    if (revisions.isEmpty()) {
      sources.forEach(source -> source.publication.close());
      sources.clear();
      finishedCount = 0;
      return;
    }
    while (finishedCount > 0
        && sources.getFirst().endEpoch <= revisions.getFirst().epoch().number()) {
      sources.removeFirst().publication.close();
      finishedCount--;
    }
    Map<Long, InputSource> unplanned = new TreeMap<>();
    while (!sources.isEmpty() && sources.getLast().firstEpoch > publishedEpoch) {
      unplanned.put(sources.getLast().firstEpoch, sources.removeLast());
    }
    for (GroupRevision revision : revisions) {
      if (revision.epoch().number() > publishedEpoch || sources.isEmpty()) {
        addRevision(revision, unplanned);
      }
    }
    sources.getLast().endEpoch = Long.MAX_VALUE;
    unplanned.values().forEach(source -> source.publication.close());
  }

  private void addRevision(GroupRevision revision, Map<Long, InputSource> unplanned) {
    long epoch = revision.epoch().number();
    int[] streamIds = streamSelector.apply(revision).toArray();
    if (!sources.isEmpty()) {
      if (Arrays.equals(sources.getLast().streamIds, streamIds)) {
        return;
      }
      sources.getLast().endEpoch = epoch;
    }
    sources.add(
        Objects.requireNonNullElseGet(
            unplanned.remove(epoch), () -> new InputSource(epoch, streamIds)));
  }

  /** Sends the ticks before {@code endTick} that are not published yet. */
  void publishTicks(long endTick) {
    publishedEndTick = endTick;
    publishedEpoch = Math.max(publishedEpoch, decided.getEpochAt(endTick - 1).number());
    int firstIndex = finishedCount;
    while (finishedCount < sources.size()
        && sources.get(finishedCount).endEpoch <= publishedEpoch) {
      sources.get(finishedCount++).publication.finish();
    }
    for (int index = firstIndex; index <= finishedCount && index < sources.size(); index++) {
      sources.get(index).publication.sendFrames();
    }
  }

  void handleLoadedRecords() {
    sources.forEach(source -> source.publication.sendFrames());
  }

  /** The inputs of the ticks with epochs in [{@code firstEpoch}, {@code endEpoch}). */
  private final class InputSource implements FrameSource {
    final long firstEpoch;
    final int[] streamIds;
    final Publication publication;
    long endEpoch = Long.MAX_VALUE;

    /** Caches the first tick from {@link #firstEpoch} on, once that is known. */
    private long activationTick = Epoch.NOT_ACTIVATED;

    private final FrameBuilder builder = new FrameBuilder();
    private final Value input = new Value();

    InputSource(long firstEpoch, int[] streamIds) {
      this.firstEpoch = firstEpoch;
      this.streamIds = streamIds;
      publication = hub.publish(streamIds, this);
    }

    @Override
    public long getFirstTick() {
      if (activationTick >= publishedEndTick) {
        activationTick = decided.getFirstTickFrom(firstEpoch);
      }
      return Math.max(activationTick, timeline.getFirstTick());
    }

    @Override
    public long getEndTick() {
      return getFirstTick() == Epoch.NOT_ACTIVATED
          ? 0
          : Math.min(publishedEndTick, decided.getFirstTickFrom(endEpoch));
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
      SealRecord sealed = reader.readRecord(tick);
      if (sealed == null) {
        return false;
      }
      builder.startFrame(
          tick,
          Math.clamp(decided.getEmptyEndTick(tick), tick + 1, getEndTick()),
          decided.getEpochAt(tick).number(),
          streamIds.length);
      for (int streamId : streamIds) {
        sealed.readInput(streamId, input);
        builder.addValue(input, 0, 0);
      }
      return true;
    }
  }
}
