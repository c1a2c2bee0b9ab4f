package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.stream.StreamReader;
import io.bumpless.stream.Subscription;
import io.bumpless.worker.code.Outcome;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One revision of a replica: the range of ticks that it runs and, while the replica has not passed
 * that range, its subscriptions and its loaded code.
 */
final class ReplicaRevision implements StreamReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRevision.class);

  private record Loaded(ComponentCode code, Instance instance) {}

  private final Replica replica;
  private final WorkerAssignment.Revision plan;
  private final long identity;
  private final long wcetUs;
  private long activationTick = Epoch.NOT_ACTIVATED;
  private long endTick = Epoch.NOT_ACTIVATED;
  private @Nullable RevisionInputs inputs;
  private @Nullable ComponentCode code;
  private @Nullable Instance instance;
  private @Nullable String failure;

  ReplicaRevision(Replica replica, WorkerAssignment.Revision plan) {
    this.replica = replica;
    this.plan = plan;
    ComponentDefinition definition = plan.definition();
    wcetUs = definition == null ? 0 : definition.wcetUs();
    identity =
        definition == null
            ? 0
            : ((long) definition.name().hashCode() << 32)
                + Objects.hash(definition.version(), definition.artifactSha256());
  }

  @Override
  public long getRequiredTick(Subscription subscription) {
    long nextTick = replica.getNextTick();
    return nextTick >= endTick ? LATEST : Math.max(nextTick, activationTick);
  }

  @Override
  public void handleEntries(Subscription subscription) {
    replica.enqueueIfReady();
  }

  @Override
  public void collectWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, replica);
    if (inputs != null) {
      inputs.collectWorkingSet(objects);
    }
  }

  @Override
  public int prefetchFields() {
    return replica.getCurrentRevision() == this && instance != null ? 1 : 0;
  }

  /** Adds the objects that a step uses beyond those that made it ready. */
  void collectStepWorkingSet(List<Object> objects) {
    if (instance != null) {
      instance.collectWorkingSet(objects);
    }
  }

  boolean hasInputs(long tick) {
    return inputs != null && inputs.isComplete(tick);
  }

  long getEpoch() {
    return plan.epoch();
  }

  /** Returns null if this revision removes the component. */
  @Nullable ComponentDefinition getDefinition() {
    return plan.definition();
  }

  long getWcetUs() {
    return wcetUs;
  }

  long getIdentity() {
    return identity;
  }

  long getActivationTick() {
    return activationTick;
  }

  boolean isActivated() {
    return activationTick != Epoch.NOT_ACTIVATED;
  }

  /** Returns the activation tick of the next revision. */
  long getEndTick() {
    return endTick;
  }

  @Nullable RevisionInputs getInputs() {
    return inputs;
  }

  @Nullable Instance getInstance() {
    return instance;
  }

  /** Returns the code of a revision that has an instance. */
  ComponentCode getCode() {
    return requireNonNull(code);
  }

  /** Returns why this revision cannot run, or null. */
  @Nullable String getFailure() {
    return failure;
  }

  void setFailure(String failure) {
    LOGGER.warn("A revision of epoch {} cannot run: {}", plan.epoch(), failure);
    this.failure = failure;
  }

  void setTicks(long activationTick, long endTick) {
    this.activationTick = activationTick;
    this.endTick = endTick;
  }

  void refreshInputs() {
    if (inputs != null) {
      inputs.refresh();
    }
  }

  /** Subscribes to the inputs and loads the code off the event loop, unless that has begun. */
  void open(ReplicaServices services) {
    ComponentDefinition definition = plan.definition();
    if (inputs != null || definition == null) {
      return;
    }
    RevisionInputs opened = new RevisionInputs(services.hub(), plan.inputStreamIds(), this);
    inputs = opened;
    services
        .codeCache()
        .submit(
            definition,
            loadedCode -> new Loaded(loadedCode, new Instance(loadedCode, definition)),
            outcome -> {
              if (inputs == opened) {
                switch (outcome) {
                  case Outcome.Success<Loaded>(Loaded loaded) -> {
                    code = loaded.code();
                    instance = loaded.instance();
                    instance.setStepContext(services.stepEntries().context);
                  }
                  case Outcome.Failure<Loaded>(String reason) -> setFailure(reason);
                }
                replica.requestReconcile();
              }
            });
  }

  /** Releases the subscriptions and the code. */
  void close() {
    if (inputs != null) {
      inputs.close();
      inputs = null;
      code = null;
      instance = null;
    }
  }
}
