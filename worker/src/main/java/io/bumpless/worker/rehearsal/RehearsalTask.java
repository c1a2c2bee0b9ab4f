package io.bumpless.worker.rehearsal;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One rehearsal of one replica.
 *
 * @param revisionEpoch identifies the revision that is rehearsed
 * @param producerIdsByInput for each input stream whose values are rehearsed, their producer. All
 *     other inputs have recent live values
 * @param runningInputIds the inputs of the running revision, if the definition is unchanged
 * @param sharesOutputs whether other tasks may read the outputs of this one
 */
record RehearsalTask(
    long epoch,
    int regionId,
    int streamId,
    Kind kind,
    long revisionEpoch,
    List<Integer> inputIds,
    Map<Integer, Integer> producerIdsByInput,
    List<Integer> runningInputIds,
    boolean sharesOutputs) {

  /** The position of a component in a change. */
  enum Kind {
    /** Its definition is new. */
    EDITED,
    /** It is unchanged, and between two edited components. */
    INTERMEDIATE,
    /** It is unchanged, and no path leads from it to an edited component. */
    DOWNSTREAM,
    /** It has a {@link WorkerAssignment.DelayedCheck}. */
    DELAYED
  }

  /** Returns true if the task only checks that the component accepts its new inputs. */
  boolean isConsumerCheck() {
    return kind == Kind.DOWNSTREAM || kind == Kind.DELAYED;
  }

  /** Returns the inputs that have recent live values. */
  Stream<Integer> listLiveInputIds() {
    return inputIds.stream().filter(inputId -> !producerIdsByInput.containsKey(inputId));
  }

  boolean readsLiveInputs() {
    return !producerIdsByInput.keySet().containsAll(inputIds);
  }
}
