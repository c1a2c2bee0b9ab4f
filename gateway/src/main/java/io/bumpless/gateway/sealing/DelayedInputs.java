package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.gateway.delivery.EpochBarriers;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.GatewayAssignment.StreamReader;
import io.bumpless.protocol.GroupConfiguration;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.Tracer;
import io.bumpless.stream.Frame;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Offers each delayed producer's output at tick t as an input of tick t + 1. Sealing it makes all
 * replicas of its consumers agree on whether it came in time.
 */
final class DelayedInputs {
  /** Stands for a quorum of the producer, which has one value per tick. */
  private static final long QUORUM_SENDER = 1;

  private final int groupId;
  private final StreamHub hub;
  private final EpochBarriers barriers;
  private final Tracer tracer;
  private final InputCollector collector;
  private final Runnable onInput;
  private final Frame frame = new Frame();
  private final Value value = new Value();
  private Map<Integer, LinkReader> readersBySealedStream = new TreeMap<>();

  DelayedInputs(int groupId, SealingContext context, InputCollector collector, Runnable onInput) {
    this.groupId = groupId;
    hub = context.hub();
    tracer = context.environment().tracer();
    barriers = context.barriers();
    this.collector = collector;
    this.onInput = onInput;
  }

  /** Subscribes to the producers of {@code revisions}, and no others. */
  void applyRevisions(List<GroupRevision> revisions) {
    Map<Integer, LinkReader> unplanned = readersBySealedStream;
    readersBySealedStream = new TreeMap<>();
    for (GroupRevision revision : revisions) {
      for (DelayedLink link : revision.delayedLinks()) {
        readersBySealedStream.computeIfAbsent(
            link.sealedStreamId(),
            streamId ->
                Objects.requireNonNullElseGet(
                    unplanned.remove(streamId), () -> new LinkReader(link)));
      }
    }
    unplanned.values().forEach(LinkReader::close);
    readersBySealedStream.values().forEach(LinkReader::updateRoute);
  }

  /** Returns no sender if the first of several copies counts, because those may differ. */
  long getSender(DelayedLink link) {
    return requireNonNull(readersBySealedStream.get(link.sealedStreamId())).sender;
  }

  /** Returns false while a link's producer has never had an output, as before its first tick. */
  boolean hasStarted(DelayedLink link) {
    return requireNonNull(readersBySealedStream.get(link.sealedStreamId())).nextTick != 0;
  }

  /** Returns true if a link has had a quorum for the producer's tick before {@code endTick}. */
  boolean hasAccepted(int producerStreamId, long endTick) {
    return readersBySealedStream.values().stream()
        .anyMatch(
            reader ->
                reader.link.producerStreamId() == producerStreamId
                    && reader.subscription.getEndTick() >= endTick);
  }

  /** Returns the tick after the last offered output of each link's producer, or 0. */
  List<StreamReport.Position> listAcceptedEnds() {
    return readersBySealedStream.values().stream()
        .map(reader -> new StreamReport.Position(reader.link.producerStreamId(), reader.nextTick))
        .toList();
  }

  /** Unlike the accepted ends, these include what other members and earlier processes offered. */
  List<StreamReport.Position> listLinkEnds(DecidedLog decided) {
    return readersBySealedStream.values().stream()
        .map(
            reader ->
                new StreamReport.Position(
                    reader.link.producerStreamId(),
                    Math.max(
                        reader.presentEndTick,
                        decided.getLastInputTick(reader.link.sealedStreamId()))))
        .toList();
  }

  private final class LinkReader {
    final DelayedLink link;
    private final Runnable retry = this::handleFrames;
    Subscription subscription;
    long nextTick;
    long sender;

    /** The tick after the last offered output that was present, or 0. */
    long presentEndTick;

    private long generation;

    /** The barriers up to this epoch of the producer are passed. */
    private long releasedEpoch;

    /** The newest epoch that has reached a barrier, and its first tick that did. */
    private long withheldEpoch;

    private long withheldTick;

    private boolean isClosed;

    LinkReader(DelayedLink link) {
      this.link = link;
      subscription = hub.subscribe(link.producerStreamId(), Subscription.Start.NEWEST, retry);
    }

    void updateRoute() {
      StreamRoute route = hub.getRoute(link.producerStreamId());
      if (withheldEpoch > releasedEpoch && route.generation() != generation) {
        discardWithheldFrames();
      }
      generation = route.generation();
      sender = route.hasUnvotedReplicas() ? GroupConfiguration.NO_SENDER : QUORUM_SENDER;
      subscription.setRoute(route, StreamRoute.NO_PIPELINE);
    }

    void close() {
      isClosed = true;
      subscription.close();
    }

    private void handleFrames() {
      // Of a range of absent outputs, only the last can still be in time.
      while (!isClosed
          && subscription.readFrame(Math.max(nextTick, subscription.getFirstTick()), frame)
          && (frame.getEpoch() <= releasedEpoch || passBarriers())) {
        nextTick = frame.getEndTick();
        frame.readValue(0, value);
        presentEndTick = value.kind() == ValueKind.PRESENT ? nextTick : presentEndTick;
        tracer.recordEvent(EventKind.DELAYED_INPUT_RECEIVED, groupId, nextTick, link.producer());
        collector.addInput(nextTick, link.sealedStreamId(), sender, value);
      }
      subscription.release(Math.max(nextTick, subscription.getEndTick() - 1));
      onInput.run();
    }

    /** Returns true if the frame, whose epoch is not released yet, may be offered. */
    private boolean passBarriers() {
      if (frame.getEpoch() != withheldEpoch) {
        withheldEpoch = frame.getEpoch();
        withheldTick = frame.getTick();
      }
      EpochBarriers.Verdict verdict =
          barriers.checkBarriers(
              new StreamReader(groupId, link.producerStreamId(), true),
              releasedEpoch + 1,
              frame.getEpoch(),
              withheldTick,
              retry);
      if (verdict != EpochBarriers.Verdict.PENDING) {
        releasedEpoch = frame.getEpoch();
      }
      if (verdict == EpochBarriers.Verdict.FINAL_AFTER_RESUBSCRIBE) {
        discardWithheldFrames();
      }
      return verdict == EpochBarriers.Verdict.FINAL;
    }

    private void discardWithheldFrames() {
      subscription.close();
      subscription = hub.subscribe(link.producerStreamId(), Subscription.Start.NEWEST, retry);
    }
  }
}
