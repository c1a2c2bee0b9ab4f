package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.loader.ClassScope;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Provenance;
import io.bumpless.model.Timing;
import io.bumpless.protocol.InitialValues;
import io.bumpless.protocol.WorkerAssignment;
import io.bumpless.worker.code.Outcome;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One revision of a replica and, until the replica has passed its last tick, its loaded code. */
public final class ReplicaRevision {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRevision.class);

  private record Loaded(Instance instance, long identity) {}

  private final Replica replica;
  private WorkerAssignment.Revision plan;
  private @Nullable Loaded loaded;
  private @Nullable String failure;
  private @Nullable String loadFailure;
  private boolean isLoading;
  private boolean hasDiverged;

  ReplicaRevision(Replica replica, WorkerAssignment.Revision plan) {
    this.replica = replica;
    this.plan = plan;
  }

  public Replica getReplica() {
    return replica;
  }

  public long getEpoch() {
    return plan.epoch();
  }

  public List<Integer> getInputStreamIds() {
    return plan.inputStreamIds();
  }

  public List<String> getHeldInputs() {
    return plan.heldInputs();
  }

  public InitialValues getInitialValues() {
    return plan.initialValues();
  }

  /** Returns null if this revision removes the component. */
  public @Nullable ComponentDefinition getDefinition() {
    return plan.definition();
  }

  /** Returns null until the code is loaded. */
  public @Nullable Instance getInstance() {
    return loaded == null ? null : loaded.instance();
  }

  /** Returns the {@link Provenance} identity of a loaded revision. */
  public long getIdentity() {
    return requireNonNull(loaded).identity();
  }

  /** Returns the tick from which a resolution fails every step, or {@link Long#MAX_VALUE}. */
  public long getForcedFailureTick() {
    long tick = Long.MAX_VALUE;
    for (WorkerAssignment.ForcedFailure forced : replica.getPlan().failures()) {
      tick = plan.epoch() <= forced.lastEpoch() ? Math.min(tick, forced.firstTick()) : tick;
    }
    return tick;
  }

  /** Returns why this revision cannot run, or null. */
  public @Nullable String getFailure() {
    return failure;
  }

  public void setFailure(String failure) {
    LOGGER.warn("A revision of epoch {} cannot run: {}", plan.epoch(), failure);
    this.failure = failure;
  }

  /** Returns why the code cannot be loaded, or null. */
  public @Nullable String getLoadFailure() {
    return loadFailure;
  }

  /** Returns the instance that replaces unloadable code once all its steps are failed, or null. */
  public @Nullable Instance getPlaceholder() {
    return loadFailure == null ? null : getInstance();
  }

  /** Returns false unless {@code newPlan} is this revision, perhaps under another epoch number. */
  boolean adoptPlan(WorkerAssignment.Revision newPlan) {
    boolean isSame = newPlan.preparedEpoch() == plan.preparedEpoch();
    plan = isSame ? newPlan : plan;
    return isSame;
  }

  /** Loads the code off the event loop, unless that has begun. */
  void loadCode(ReplicaServices services) {
    ComponentDefinition definition = plan.definition();
    if (loadFailure != null
        && loaded == null
        && definition != null
        && getForcedFailureTick()
            <= Math.max(replica.getReplayTick(), services.epochs().getActivationTick(getEpoch()))
        && getForcedFailureTick() != Long.MAX_VALUE) {
      loaded =
          new Loaded(
              PlaceholderType.createInstance(definition), Provenance.computeIdentity(definition));
    }
    if (loaded != null || isLoading || failure != null || definition == null) {
      return;
    }
    createInstance(
        services,
        outcome -> {
          switch (outcome) {
            case Outcome.Success<Loaded>(Loaded result) -> loaded = result;
            case Outcome.Failure<Loaded>(String reason) -> {
              loadFailure = reason;
              setFailure(reason);
            }
          }
          replica.reportChange();
        });
  }

  /**
   * The peers' state has not repaired an instance that diverges a second time, so its own fields
   * may be corrupt.
   */
  void handleDivergence(ReplicaServices services) {
    if (hasDiverged) {
      replaceInstance(services);
    }
    hasDiverged = true;
  }

  /** The old instance stays in use until the new one is loaded, or if that fails. */
  void replaceInstance(ReplicaServices services) {
    if (loaded != null && loadFailure == null && !isLoading) {
      createInstance(
          services,
          outcome -> {
            if (loaded != null && outcome instanceof Outcome.Success<Loaded>(Loaded result)) {
              loaded = result;
              hasDiverged = false;
            }
            replica.reportChange();
          });
    }
  }

  private void createInstance(ReplicaServices services, Consumer<Outcome<Loaded>> onOutcome) {
    ComponentDefinition definition = requireNonNull(plan.definition());
    Timing timing = services.epochs().getTiming();
    isLoading = true;
    services
        .codeCache()
        .submit(
            definition,
            code ->
                new Loaded(
                    new Instance(code, definition, timing, ClassScope.LIVE),
                    Provenance.computeIdentity(definition)),
            outcome -> {
              isLoading = false;
              onOutcome.accept(outcome);
            });
  }

  /**
   * Must precede a change of the component. If this revision is then still unloadable, its
   * remaining steps are failed, so a cause that has passed must not decide that.
   */
  void retryFailedLoad() {
    if (loadFailure != null && loaded == null) {
      failure = loadFailure.equals(failure) ? null : failure;
      loadFailure = null;
    }
  }

  void unloadCode() {
    loaded = null;
  }
}
