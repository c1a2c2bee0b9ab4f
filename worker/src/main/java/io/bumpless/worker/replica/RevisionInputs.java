package io.bumpless.worker.replica;

import io.bumpless.stream.Entry;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.StreamReader;
import io.bumpless.stream.Subscription;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The input streams of one revision of a replica. */
final class RevisionInputs {
  private final Subscription[] subscriptions;
  private final StreamReader reader;

  /** The input that was last found missing. Checking it first keeps a large fan-in linear. */
  private int missingIndex;

  RevisionInputs(StreamHub hub, List<Integer> streamIds, StreamReader reader) {
    this.reader = reader;
    subscriptions = new Subscription[streamIds.size()];
    for (int index = 0; index < subscriptions.length; index++) {
      subscriptions[index] = hub.subscribe(streamIds.get(index), reader);
    }
  }

  List<Subscription> getSubscriptions() {
    return Arrays.asList(subscriptions);
  }

  /** Returns true if every input has an entry or a marker for {@code tick}. */
  boolean isComplete(long tick) {
    for (int count = 0; count < subscriptions.length; count++) {
      if (!subscriptions[missingIndex].contains(tick)) {
        return false;
      }
      if (++missingIndex == subscriptions.length) {
        missingIndex = 0;
      }
    }
    return true;
  }

  /**
   * Reads a complete tick into {@code step}, and gives its output the inputs' epoch and the
   * provenance that follows from theirs and {@code identity}.
   *
   * @return false if the inputs have different epochs; a step would mix versions
   */
  boolean read(long tick, long identity, StepEntries step) {
    step.ensureInputCount(subscriptions.length);
    Entry[] entries = step.inputs;
    long provenance = identity;
    step.stage = 0;
    for (int index = 0; index < subscriptions.length; index++) {
      subscriptions[index].read(tick, entries[index]);
      if (entries[index].epoch() != entries[0].epoch()) {
        return false;
      }
      step.stage = Math.max(step.stage, subscriptions[index].getStage() + 1);
      provenance =
          Long.rotateLeft(provenance * 0x9E3779B97F4A7C15L, 29) + entries[index].provenance();
    }
    step.output.setHeader(tick, entries[0].epoch(), entries[0].activationTick(), provenance);
    return true;
  }

  /** Tells the subscriptions that the reader may require older entries than before. */
  void refresh() {
    for (Subscription subscription : subscriptions) {
      subscription.refresh();
    }
  }

  void close() {
    for (Subscription subscription : subscriptions) {
      subscription.unsubscribe(reader);
    }
  }

  /** Adds the objects that {@link #isComplete} uses. */
  void collectWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, subscriptions);
  }
}
