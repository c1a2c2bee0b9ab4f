package io.bumpless.worker.fragment;

import io.bumpless.stream.SubscriptionSet;
import io.bumpless.worker.replica.ReplicaRevision;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;

/**
 * Where each step of a fragment finds its inputs: in a slot of an input frame, or of the fragment's
 * own output frame. The inputs of all steps are numbered consecutively.
 */
final class Wiring {
  /** By step, and one more entry for the end. */
  private final int[] firstInputs;

  /** By input. That of the output frame follows those of the subscriptions. */
  private final int[] frameIndexes;

  private final int[] slots;
  private final int maxInputCount;

  Wiring(List<ReplicaRevision> revisions, SubscriptionSet subscriptions) {
    firstInputs = new int[revisions.size() + 1];
    int[] inputCounts =
        revisions.stream().mapToInt(revision -> revision.getInputStreamIds().size()).toArray();
    for (int step = 0; step < inputCounts.length; step++) {
      firstInputs[step + 1] = firstInputs[step] + inputCounts[step];
    }
    maxInputCount = Arrays.stream(inputCounts).max().orElseThrow();
    frameIndexes = new int[firstInputs[revisions.size()]];
    slots = new int[frameIndexes.length];
    Int2IntHashMap stepsByStream = new Int2IntHashMap(-1);
    int input = 0;
    for (int step = 0; step < revisions.size(); step++) {
      for (int streamId : revisions.get(step).getInputStreamIds()) {
        SubscriptionSet.Location location =
            stepsByStream.containsKey(streamId)
                ? new SubscriptionSet.Location(
                    subscriptions.getSubscriptions().size(), stepsByStream.get(streamId))
                : subscriptions.locateStream(streamId);
        frameIndexes[input] = location.subscriptionIndex();
        slots[input++] = location.slot();
      }
      stepsByStream.put(revisions.get(step).getReplica().getStreamId(), step);
    }
  }

  int getFirstInput(int step) {
    return firstInputs[step];
  }

  int getInputCount(int step) {
    return firstInputs[step + 1] - firstInputs[step];
  }

  int getMaxInputCount() {
    return maxInputCount;
  }

  int getFrameIndex(int input) {
    return frameIndexes[input];
  }

  int getSlot(int input) {
    return slots[input];
  }
}
