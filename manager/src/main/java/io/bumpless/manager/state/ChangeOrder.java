package io.bumpless.manager.state;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which unfinished changes must wait for which, in one version of the replicated state. Changes
 * whose scopes overlap run in queue order, each after the activation of the one before.
 */
public final class ChangeOrder {
  private final ChangeQueue changes;
  private final Deployment deployment;
  private final NeighborIndex neighbors;

  private final Map<String, ChangeScope> scopesById = new HashMap<>();

  ChangeOrder(ChangeQueue changes, Deployment deployment, NeighborIndex neighbors) {
    this.neighbors = neighbors;

    this.changes = changes;
    this.deployment = deployment;
  }

  /** Returns a change that must finish before {@code queued} starts, or null. */
  public @Nullable Change findBlocker(Change queued) {
    return findBlocker(queued, this::haveOverlap);
  }

  /** Like the other overload, if {@code conflict} tells which changes exclude each other. */
  public @Nullable Change findBlocker(Change queued, BiPredicate<Change, Change> conflict) {
    boolean isAhead = true;
    for (Change other : changes.getUnfinished()) {
      if (other.getId().equals(queued.getId())) {
        isAhead = false;
      } else if ((isAhead || other.state() != ChangeState.QUEUED) && conflict.test(queued, other)) {
        return other;
      }
    }
    return null;
  }

  public Deployment getDeployment() {
    return deployment;
  }

  boolean haveOverlap(Change first, Change second) {
    return getScope(first).overlaps(getScope(second));
  }

  public ChangeScope getScope(Change change) {
    return scopesById.computeIfAbsent(change.getId(), _ -> computeScope(change));
  }

  private ChangeScope computeScope(Change change) {
    ChangeRequest request = change.request();
    if (request == null) {
      return computeRevertScope(change);
    }
    return request.base() == null || request.baseEpoch() != null
        ? ChangeScope.GLOBAL
        : computeScope(
            NetworkDiff.compute(request.base(), request.network()),
            request.importedStates().keySet());
  }

  /** The result is the same for {@code edits} and for their revert. */
  private ChangeScope computeScope(NetworkDiff edits, Set<String> resetNames) {
    if (deployment.network().substations().isEmpty()
        || !edits.oldTiming().equals(edits.newTiming())) {
      return ChangeScope.GLOBAL;
    }
    Set<String> names = edits.withoutSignalEdits().collectConnectedNames();
    if (names.isEmpty() && resetNames.isEmpty()) {
      names.add(deployment.findFirstName(names));
    }
    Set<String> replacedNames = edits.collectReplacedProducers();
    replacedNames.addAll(resetNames);
    edits.signals().forEach(edit -> replacedNames.add(edit.name()));
    replacedNames.addAll(edits.listRateEdits());
    Set<String> delayedProducerNames = new HashSet<>();
    for (Network entries : List.of(edits.createOldEntries(), edits.createNewEntries())) {
      for (ComponentSpec component : entries.components()) {

        delayedProducerNames.addAll(component.definition().delayedInputs());
      }
      for (SubstationSpec substation : entries.substations()) {

        names.add(
            ChangeScope.GROUP_PREFIX
                + Objects.requireNonNullElse(
                    substation.group(), Deployment.AUTOMATIC_GROUP_PREFIX + substation.name()));
      }
    }
    names.addAll(replacedNames);
    neighbors.updateTo(deployment.network());
    replacedNames.forEach(name -> names.addAll(neighbors.getDelayedConsumers(name)));
    Stream.concat(edits.collectNames().stream(), resetNames.stream())
        .forEach(name -> names.addAll(neighbors.getNeighbors(name)));
    return new ChangeScope(false, names, replacedNames, delayedProducerNames);
  }

  private ChangeScope computeRevertScope(Change revert) {
    Change.Submission submission = revert.submission();
    NetworkDiff edits = changes.findDiff(submission.revertedId());
    if (edits != null) {
      Set<String> resetNames = new HashSet<>(submission.restoredNames());
      if (submission.stateMode() != Change.StateMode.KEEP) {
        resetNames.addAll(edits.collectNames());
      }
      return computeScope(edits, resetNames);
    }
    if (!revert.getRevertRules().dependsOnOtherChanges()) {
      return ChangeScope.GLOBAL;
    }
    Change reverted = changes.find(submission.revertedId());
    return reverted != null && reverted.state() == ChangeState.COMMITTED
        ? computeScope(reverted)
        : ChangeScope.EMPTY;
  }
}
