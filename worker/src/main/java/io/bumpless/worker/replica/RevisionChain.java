package io.bumpless.worker.replica;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.WorkerAssignment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The revisions of one replica in the order of their epochs, which of them owns the state, and the
 * handoff to the next.
 *
 * <p>A swap is local. After the last tick of its old revision the replica is tranquil: no
 * unfinished cycle depends on that revision. It hands the state to the next one and goes on,
 * whichever tick its neighbours are at.
 */
public final class RevisionChain {
  private final Replica replica;
  private final ReplicaServices services;
  private List<ReplicaRevision> revisions = List.of();
  private @Nullable ReplicaRevision current;
  private @Nullable StateHandoff handoff;

  RevisionChain(Replica replica, ReplicaServices services) {
    this.replica = replica;
    this.services = services;
  }

  public List<ReplicaRevision> getAll() {
    return revisions;
  }

  /** Returns the revision in force in {@code epoch}, or else the first. */
  public ReplicaRevision getByEpoch(long epoch) {
    int index = revisions.size() - 1;
    while (index > 0 && revisions.get(index).getEpoch() > epoch) {
      index--;
    }
    return revisions.get(index);
  }

  public ReplicaRevision getNewest() {
    return revisions.getLast();
  }

  /** Returns the revision that owns the state, or null without a state. */
  public @Nullable ReplicaRevision getCurrent() {
    return current;
  }

  public @Nullable StateHandoff getHandoff() {
    return handoff;
  }

  /** Returns true if the newest revision could step as soon as it is activated. */
  public boolean isNewestPrepared() {
    ReplicaRevision newest = getNewest();
    return newest.getInstance() != null
        && newest.getFailure() == null
        && (newest == current
            || (isHandingOverTo(newest)
                && requireNonNull(handoff).isPrepared()
                && !isLoadingPredecessor()));
  }

  /** Until that load ends, nobody knows whether the newest revision would get every input. */
  private boolean isLoadingPredecessor() {
    return revisions.stream()
        .dropWhile(revision -> revision != current)
        .anyMatch(revision -> revision.getInstance() == null && revision.getFailure() == null);
  }

  /** Returns the tick at which the component is removed, or {@link Epoch#NOT_ACTIVATED}. */
  public long getRemovalTick() {
    return getNewest().getDefinition() == null
        ? getActivationTick(getNewest())
        : Epoch.NOT_ACTIVATED;
  }

  /** Returns {@link Epoch#NOT_ACTIVATED} until this worker knows the tick. */
  public long getActivationTick(ReplicaRevision revision) {
    return services.epochs().getActivationTick(revision.getEpoch());
  }

  /** Returns the activation tick of the first revision, or {@link Epoch#NOT_ACTIVATED}. */
  long getFirstTick() {
    return getActivationTick(revisions.getFirst());
  }

  boolean hasLoadFailure() {
    return revisions.stream().anyMatch(revision -> revision.getLoadFailure() != null);
  }

  /** Returns false if {@code state} lacks the current revision's format. */
  boolean canRunOn(State state) {
    Instance instance = current == null ? null : current.getInstance();
    return instance == null || instance.canRunOn(state);
  }

  /** Returns false if {@code plans} omit the revision that owns the state. */
  boolean applyPlans(List<WorkerAssignment.Revision> plans) {
    List<ReplicaRevision> planned = new ArrayList<>(plans.size());
    for (WorkerAssignment.Revision plan : plans) {
      // Only the newest revision can be uncommitted, and so get another number.
      ReplicaRevision known =
          revisions.isEmpty()
              ? null
              : getNewest().adoptPlan(plan) ? getNewest() : getByEpoch(plan.epoch());
      planned.add(
          known != null && known.adoptPlan(plan) ? known : new ReplicaRevision(replica, plan));
    }
    if (!revisions.isEmpty() && !revisions.contains(planned.getLast())) {
      revisions.forEach(ReplicaRevision::retryFailedLoad);
    }
    revisions = planned;
    if (handoff != null && !revisions.contains(handoff.getSuccessor())) {
      cancelHandoff();
    }
    return current == null || revisions.contains(current);
  }

  /**
   * Loads the code of the revisions that have ticks from {@code nextTick} on, and unloads that of
   * the others. Returns true if the state now belongs to another revision.
   */
  boolean updateCode(long nextTick) {
    ReplicaRevision previous = current;
    for (int index = 0; index < revisions.size(); index++) {
      ReplicaRevision revision = revisions.get(index);
      if (nextTick == Replica.UNKNOWN_TICK
          || revision == getNewest()
          || nextTick <= getActivationTick(revisions.get(index + 1))) {
        revision.loadCode(services);
        continue;
      }
      revision.unloadCode();
      // A loaded state belongs to the revision that computed it, which this worker may learn of
      // only afterwards.
      if (current == revision) {
        cancelHandoff();
        current = revisions.get(index + 1);
      }
    }
    return current != previous;
  }

  /** Starts to pass {@code state} to the next revision, if that is loaded and has not begun. */
  void prepareHandoff(State state) {
    int nextIndex = revisions.indexOf(current) + 1;
    if (handoff == null
        && nextIndex < revisions.size()
        && revisions.get(nextIndex).getInstance() != null) {
      handoff =
          new StateHandoff(
              state, revisions.get(nextIndex), services.pacer(), replica::reportChange);
    }
  }

  boolean isHandoffComplete(ReplicaRevision successor) {
    return isHandingOverTo(successor) && requireNonNull(handoff).isComplete();
  }

  private boolean isHandingOverTo(ReplicaRevision successor) {
    return handoff != null && handoff.getSuccessor() == successor;
  }

  /** Makes the successor of the complete handoff current, and returns its state. */
  State finishHandoff() {
    StateHandoff finished = requireNonNull(handoff);
    State state = finished.finish();
    handoff = null;
    current = finished.getSuccessor();
    return state;
  }

  /** Gives a loaded state to the first revision. */
  void handleNewState() {
    current = revisions.getFirst();
  }

  void handleFreedState() {
    cancelHandoff();
    current = null;
  }

  private void cancelHandoff() {
    if (handoff != null) {
      handoff.cancel();
      handoff = null;
    }
  }
}
