package io.bumpless.worker.fragment;

import static java.util.Objects.requireNonNull;

import io.bumpless.stream.Frame;
import io.bumpless.stream.Subscription;
import io.bumpless.stream.SubscriptionSet;
import io.bumpless.worker.replica.OutputRecorder;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Passes to the {@link OutputRecorder} the inputs whose producers can lose their state while this
 * worker runs, and the outputs of JARs and of unvoted replicas, which may be irreproducible.
 */
final class FragmentRecorder {
  private record Input(OutputRecorder.Writer writer, Subscription subscription, int slot) {}

  private record Step(OutputRecorder.Writer writer, int slot) {}

  private final List<Input> inputs = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();

  FragmentRecorder(
      ReplicaServices services,
      List<ReplicaRevision> revisions,
      Set<Integer> inputStreamIds,
      SubscriptionSet inputSet,
      boolean isRecomputing) {
    OutputRecorder recorder = services.outputRecorder();
    for (int streamId : inputStreamIds) {
      if (recorder.isRemoteComponent(streamId, services.environment().nodeName())) {
        SubscriptionSet.Location location = inputSet.locateStream(streamId);
        inputs.add(
            new Input(
                recorder.openWriter(streamId, isRecomputing),
                inputSet.getSubscriptions().get(location.subscriptionIndex()),
                location.slot()));
      }
    }
    for (int slot = 0; slot < revisions.size(); slot++) {
      int streamId = revisions.get(slot).getReplica().getStreamId();
      if (requireNonNull(revisions.get(slot).getDefinition()).artifactSha256() != null
          || services.hub().getRoute(streamId).hasUnvotedReplicas()) {
        steps.add(new Step(recorder.openWriter(streamId, isRecomputing), slot));
      }
    }
  }

  void recordInputs(long nextTick, long cutTick) {
    for (int index = 0; index < inputs.size(); index++) {
      Input input = inputs.get(index);
      input.writer().recordInputs(input.subscription(), input.slot(), nextTick, cutTick);
    }
  }

  void recordSteps(Frame frame, boolean isLive, long cutTick) {
    for (int index = 0; index < steps.size(); index++) {
      steps.get(index).writer().recordStep(frame, steps.get(index).slot(), isLive, cutTick);
    }
  }
}
