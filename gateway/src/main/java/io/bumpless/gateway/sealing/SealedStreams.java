package io.bumpless.gateway.sealing;

import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.SealRecord;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import io.bumpless.stream.ActivationFrames;
import io.bumpless.stream.Frame;
import io.bumpless.stream.FrameSource;
import io.bumpless.stream.Publication;
import io.bumpless.stream.StreamHub;
import java.util.List;

/**
 * Publishes a group's ticks to workers: the epoch and the sensor inputs as soon as they are final,
 * and the delayed links once the whole tick is released.
 */
final class SealedStreams {
  private final int groupId;
  private final Tracer tracer;
  private final DecidedLog decided;
  private final GroupTimeline timeline;
  private final Consensus consensus;
  private final InputStreams sensors;
  private final InputStreams links;
  private final Publication epochPublication;

  SealedStreams(
      StreamHub hub,
      Tracer tracer,
      DecidedLog decided,
      GroupTimeline timeline,
      Consensus consensus) {
    this.tracer = tracer;
    this.decided = decided;
    this.timeline = timeline;
    this.consensus = consensus;
    groupId = timeline.getPlan().groupId();
    sensors =
        new InputStreams(
            hub, decided, timeline, GroupRevision::streamSensorStreamIds, consensus::readSensors);
    links =
        new InputStreams(
            hub,
            decided,
            timeline,
            revision -> revision.delayedLinks().stream().mapToInt(DelayedLink::sealedStreamId),
            decided::read);
    epochPublication = hub.publish(new int[] {groupId}, new EpochSource());
  }

  /** Publishes the inputs of {@code revisions}, and no others. Without any, the group has ended. */
  void applyRevisions(List<GroupRevision> revisions) {
    sensors.applyRevisions(revisions);
    links.applyRevisions(revisions);
    if (revisions.isEmpty()) {
      epochPublication.close();
    }
  }

  /** Sends what has become final. Returns true if further whole ticks are released. */
  boolean publishReleasedTicks() {
    long previousSensorEndTick = sensors.getEndTick();
    long sensorEndTick = timeline.limitToCertainTicks(consensus.findSensorEndTick());
    if (sensorEndTick != previousSensorEndTick) {
      tracer.recordRange(
          EventKind.SEALED, groupId, previousSensorEndTick, sensorEndTick, Tracer.NO_PEER);
      sensors.publishTicks(sensorEndTick);
      epochPublication.sendFrames();
    }
    long endTick = timeline.getReleasedEndTick();
    if (endTick == links.getEndTick()) {
      return false;
    }
    // Links have an event of their own only if they are later than the sensor inputs.
    if (links.getEndTick() < previousSensorEndTick) {
      tracer.recordRange(
          EventKind.SEALED,
          LoggedInstance.getTraceId(groupId, SealRecord.Part.LINKS),
          links.getEndTick(),
          Math.min(endTick, previousSensorEndTick),
          Tracer.NO_PEER);
    }
    links.publishTicks(endTick);
    return true;
  }

  void handleLoadedRecords() {
    sensors.handleLoadedRecords();
    links.handleLoadedRecords();
  }

  private final class EpochSource implements FrameSource {
    @Override
    public long getFirstTick() {
      return Math.max(timeline.getFirstTick(), getEndTick() - 1);
    }

    @Override
    public long getEndTick() {
      return sensors.getEndTick();
    }

    @Override
    public boolean readFrame(long tick, Frame target) {
      ActivationFrames.writeEpochs(tick, decided.listEpochsAt(tick), target);
      return tick >= getFirstTick() && tick < getEndTick();
    }
  }
}
