package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Value;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.SealRecord;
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
  private final int traceId;
  private final StreamHub hub;
  private final Tracer tracer;
  private final InputCollector collector;
  private final StalledLinks stalledLinks = new StalledLinks();
  private final Runnable onInput;
  private final Frame frame = new Frame();
  private final Value value = new Value();
  private Map<Integer, LinkReader> readersBySealedStream = new TreeMap<>();

  DelayedInputs(int groupId, SealingContext context, Runnable onInput) {
    traceId = LoggedInstance.getTraceId(groupId, SealRecord.Part.LINKS);
    hub = context.hub();
    tracer = context.environment().tracer();
    collector = new InputCollector(context.inputBudget());
    this.onInput = onInput;
  }

  /** Subscribes to the producers of {@code revisions}, and no others. */
  void applyRevisions(List<GroupRevision> revisions) {
    Map<Integer, LinkReader> unplanned = readersBySealedStream;
    readersBySealedStream = new TreeMap<>();
    for (GroupRevision revision : GroupRevision.omitRepeated(revisions)) {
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

  InputCollector getCollector() {
    return collector;
  }

  /**
   * Returns true if {@code tick} should wait for {@code link}. It does not if the value has
   * arrived, if the producer is stalled, or if it had no output before {@code activationTick}.
   */
  boolean isAwaited(DelayedLink link, long tick, long activationTick) {
    int streamId = link.sealedStreamId();
    return !collector.getInputs(tick).isResolved(streamId)
        && !stalledLinks.isStalled(streamId, tick, activationTick)
        && (tick != activationTick
            || requireNonNull(readersBySealedStream.get(streamId)).nextTick != 0);
  }

  /** Takes the values of a peer's record. A link that only the peers receive is not stalled. */
  void addPeerInputs(SealRecord links) {
    collector.addPeerInputs(links);
    for (int streamId : links.streamIds()) {
      stalledLinks.recordValue(streamId, links.tick());
    }
  }

  /** Returns the last offered output of each link's producer. */
  List<StreamReport.Delivery> listDeliveries() {
    return readersBySealedStream.values().stream()
        .filter(reader -> reader.nextTick != 0)
        .map(
            reader ->
                new StreamReport.Delivery(
                    StreamReport.Delivery.DELAYED_INPUT,
                    reader.link.producerStreamId(),
                    reader.nextTick - 1,
                    reader.historyHash))
        .toList();
  }

  private final class LinkReader {
    final DelayedLink link;
    final Subscription subscription;
    long nextTick;
    int historyHash;
    private boolean isClosed;

    LinkReader(DelayedLink link) {
      this.link = link;
      subscription =
          hub.subscribe(link.producerStreamId(), Subscription.Start.NEWEST, this::handleFrames);
    }

    void updateRoute() {
      subscription.setRoute(hub.getRoute(link.producerStreamId()), StreamRoute.NO_PIPELINE);
    }

    void close() {
      isClosed = true;
      subscription.close();
    }

    private void handleFrames() {
      // Of a range of absent outputs, only the last can still be in time.
      while (!isClosed
          && subscription.readFrame(Math.max(nextTick, subscription.getFirstTick()), frame)) {
        nextTick = frame.getEndTick();
        frame.readValue(0, value);
        historyHash = (int) frame.getHistoryHash(0);
        tracer.recordEvent(EventKind.DELAYED_INPUT_RECEIVED, traceId, nextTick, link.producer());
        stalledLinks.recordValue(link.sealedStreamId(), nextTick);
        collector.storeInput(nextTick, link.sealedStreamId(), value);
      }
      subscription.release(Math.max(nextTick, subscription.getEndTick() - 1));
      onInput.run();
    }
  }
}
