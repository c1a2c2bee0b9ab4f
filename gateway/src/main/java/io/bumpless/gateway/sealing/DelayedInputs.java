package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.StreamReport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * Offers each delayed producer's outputs as inputs of later ticks. Sealing them makes all replicas
 * of their consumers agree on whether they came in time.
 */
final class DelayedInputs {
  private final LinkReceiver.Context context;
  private final DecidedLog decided;
  private Map<Integer, LinkReceiver> receiversBySealedStream = new TreeMap<>();
  private List<SlowLinkReceiver> slowReceivers = List.of();
  private List<GroupRevision> revisions = List.of();

  /** The newest decided epoch when the receivers got their rates. */
  private long resolvedEpoch;

  DelayedInputs(int groupId, DecidedLog decided, SealingContext sealing, Runnable onInput) {
    this.decided = decided;
    context =
        new LinkReceiver.Context(
            sealing.hub(),
            sealing.environment().tracer(),
            LoggedInstance.getTraceId(groupId, SealRecord.Part.LINKS),
            new InputCollector(sealing.inputBudget()),
            new StalledLinks(),
            onInput);
  }

  /** Subscribes to the producers of {@code newRevisions}, and no others. */
  void applyRevisions(List<GroupRevision> newRevisions) {
    revisions = GroupRevision.omitRepeated(newRevisions);
    Map<Integer, LinkReceiver> unplanned = receiversBySealedStream;
    receiversBySealedStream = new TreeMap<>();
    for (DelayedLink link : resolveNewestLinks()) {
      LinkReceiver receiver =
          Objects.requireNonNullElseGet(
              unplanned.remove(link.sealedStreamId()), () -> createReceiver(link));
      receiver.link = link;
      receiversBySealedStream.put(link.sealedStreamId(), receiver);
    }
    slowReceivers =
        receiversBySealedStream.values().stream()
            .filter(SlowLinkReceiver.class::isInstance)
            .map(SlowLinkReceiver.class::cast)
            .toList();
    unplanned.values().forEach(LinkReceiver::close);
    receiversBySealedStream.values().forEach(LinkReceiver::updateRoute);
  }

  InputCollector getCollector() {
    return context.collector();
  }

  /** See {@link InputCollector#advance}. */
  void advance(long clockTick, Timing timing) {
    long endTick = decided.getEndTick();
    context.collector().advance(endTick, clockTick, timing);
    if (!slowReceivers.isEmpty() && resolvedEpoch != getDecidedEpoch()) {
      resolveNewestLinks().forEach(link -> getReceiver(link).link = link);
    }
    for (SlowLinkReceiver receiver : slowReceivers) {
      receiver.advance(endTick);
    }
  }

  /**
   * Offers the outputs of {@code links} that are due at {@code tick}. Returns true if the tick
   * should wait for one, as a tick of {@code epoch}.
   */
  boolean awaitOutputs(List<DelayedLink> links, long tick, Epoch epoch) {
    // An open attempt for `epoch` activates the undecided epochs before it too.
    LongUnaryOperator activationTicks =
        number -> Math.min(decided.getFirstTickFrom(number), epoch.activationTick());
    boolean isWaiting = false;
    for (DelayedLink link : links) {
      isWaiting |=
          getReceiver(link).awaitOutput(tick, link.rates().resolveTicks(activationTicks), epoch);
    }
    return isWaiting;
  }

  /** Takes the values of a peer's record. A link that only the peers receive is not stalled. */
  void addPeerInputs(SealRecord links) {
    context.collector().addPeerInputs(links);
    for (int streamId : links.streamIds()) {
      context.stalledLinks().recordValue(streamId, links.tick());
    }
  }

  /** Returns the last received output of each link's producer. */
  List<StreamReport.Delivery> listDeliveries() {
    return receiversBySealedStream.values().stream()
        .filter(LinkReceiver::hasDelivered)
        .map(LinkReceiver::describeDelivery)
        .toList();
  }

  /** Returns the slow producers of the running revision that have recently been late. */
  List<String> listLateProducers(GroupRevision running) {
    return running.delayedLinks().stream()
        .filter(
            link ->
                getReceiver(link) instanceof SlowLinkReceiver receiver
                    && receiver.hasLateOutput(decided.getEndTick(), running.timing()))
        .map(DelayedLink::producer)
        .toList();
  }

  /** Adds the activation ticks that this group has learned before the managers. */
  GroupRevision resolveRates(GroupRevision revision) {
    return revision.mapRates(rates -> rates.resolveTicks(decided::getFirstTickFrom));
  }

  private Collection<DelayedLink> resolveNewestLinks() {
    resolvedEpoch = getDecidedEpoch();
    Map<Integer, DelayedLink> linksBySealedStream = new TreeMap<>();
    for (GroupRevision revision : revisions) {
      resolveRates(revision)
          .delayedLinks()
          .forEach(link -> linksBySealedStream.put(link.sealedStreamId(), link));
    }
    return linksBySealedStream.values();
  }

  private long getDecidedEpoch() {
    return decided.getEpochAt(Long.MAX_VALUE).number();
  }

  private LinkReceiver getReceiver(DelayedLink link) {
    return requireNonNull(receiversBySealedStream.get(link.sealedStreamId()));
  }

  private LinkReceiver createReceiver(DelayedLink link) {
    return link.rates().hasLongPeriod()
        ? new SlowLinkReceiver(context, link, decided.getEndTick())
        : new FastLinkReceiver(context, link);
  }
}
