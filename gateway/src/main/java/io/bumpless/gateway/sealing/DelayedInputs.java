package io.bumpless.gateway.sealing;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.GatewayAssignment.DelayedLink;
import io.bumpless.protocol.GatewayAssignment.GroupRevision;
import io.bumpless.stream.Entry;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.StreamReader;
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
  private final StreamHub hub;
  private final InputCollector collector;
  private final Runnable onInput;
  private final Entry entry = new Entry();
  private Map<Integer, LinkReader> readersBySealedStream = new TreeMap<>();

  DelayedInputs(StreamHub hub, InputCollector collector, Runnable onInput) {
    this.hub = hub;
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
    unplanned.values().forEach(reader -> reader.subscription.unsubscribe(reader));
  }

  /** Returns false while a link's producer has never had an output, as before its first tick. */
  boolean hasStarted(DelayedLink link) {
    return requireNonNull(readersBySealedStream.get(link.sealedStreamId())).nextTick != 0;
  }

  private final class LinkReader implements StreamReader {
    final int sealedStreamId;
    final Subscription subscription;
    long nextTick;

    LinkReader(DelayedLink link) {
      sealedStreamId = link.sealedStreamId();
      subscription = hub.subscribe(link.producerStreamId(), this);
    }

    @Override
    public long getRequiredTick(Subscription producer) {
      return LATEST;
    }

    @Override
    public void handleEntries(Subscription producer) {
      for (nextTick = Math.max(nextTick, producer.getFirstTick());
          producer.read(nextTick, entry);
          nextTick++) {
        collector.addInput(nextTick + 1, sealedStreamId, entry.value());
      }
      onInput.run();
    }
  }
}
