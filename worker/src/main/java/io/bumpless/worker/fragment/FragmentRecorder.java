package io.bumpless.worker.fragment;

import static java.util.Objects.requireNonNull;

import io.bumpless.stream.Subscription;
import io.bumpless.stream.SubscriptionSet;
import io.bumpless.worker.replica.OutputRecorder;
import io.bumpless.worker.replica.Replica;
import io.bumpless.worker.replica.ReplicaRevision;
import io.bumpless.worker.replica.ReplicaServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes to the {@link OutputRecorder} the inputs whose producers can lose their state while this
 * worker runs, and the outputs of JARs and of unvoted replicas, which may be irreproducible.
 */
final class FragmentRecorder {
  private record Input(OutputRecorder.Writer writer, Subscription subscription, int slot) {}

  private record Step(OutputRecorder.Writer writer, Replica replica, int slot) {}

  private final List<Input> inputs = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();

  FragmentRecorder(
      ReplicaServices services,
      List<ReplicaRevision> revisions,
      Set<Integer> inputStreamIds,
      SubscriptionSet inputSet,
      boolean isRecomputing,
      long nextTick) {
    OutputRecorder recorder = services.outputRecorder();
    for (int streamId : inputStreamIds) {
      if (recorder.isRemoteComponent(streamId, services.environment().nodeName())) {
        SubscriptionSet.Location location = inputSet.locateStream(streamId);
        inputs.add(
            new Input(
                recorder.openInputWriter(streamId, isRecomputing, nextTick),
                inputSet.getSubscriptions().get(location.subscriptionIndex()),
                location.slot()));
      }
    }
    for (int slot = 0; slot < revisions.size(); slot++) {
      int streamId = revisions.get(slot).getReplica().getStreamId();
      if (requireNonNull(revisions.get(slot).getDefinition()).artifactSha256() != null
          || services.hub().getRoute(streamId).hasUnvotedReplicas()) {
        steps.add(
            new Step(
                recorder.openWriter(streamId, isRecomputing),
                revisions.get(slot).getReplica(),
                slot));
      }
    }
  }

  void close() {
    inputs.forEach(input -> input.writer().close());
  }

  void recordInputs(long nextTick, long cutTick) {
    for (int index = 0; index < inputs.size(); index++) {
      Input input = inputs.get(index);
      input.writer().recordInputs(input.subscription(), input.slot(), nextTick, cutTick);
    }
  }

  /** Returns the first replica whose output contradicts its recording, or null. */
  @Nullable Replica verifySteps(Program program) {
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      int inputChecksum = program.getInputChecksum(step.slot());
      if (!step.writer()
          .verifyStep(program.getOutputs(), step.slot(), inputChecksum, step.replica())) {
        return step.replica();
      }
    }
    return null;
  }

  void recordSteps(Program program, boolean isLive) {
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      int inputChecksum = program.getInputChecksum(step.slot());
      step.writer()
          .recordStep(program.getOutputs(), step.slot(), inputChecksum, isLive, step.replica());
    }
  }
}
