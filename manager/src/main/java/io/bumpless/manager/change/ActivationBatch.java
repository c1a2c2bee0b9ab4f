package io.bumpless.manager.change;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Transition;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.GatewayCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Committed changes that one attempt may activate at one tick. A change keeps its locks until it is
 * applied, so committed changes are independent of each other.
 *
 * @param transitions by ascending epoch. All have the same groups, and no other committed change of
 *     those has a lower epoch
 */
record ActivationBatch(List<Transition> transitions) {

  /**
   * Returns the batches of {@code committed}, which is ascending. A change is in none while a lower
   * epoch with another scope shares one of its groups.
   */
  static List<ActivationBatch> createAll(List<Transition> committed) {
    List<ActivationBatch> batches = new ArrayList<>();
    Map<List<Integer>, ActivationBatch> openBatchesByScope = new HashMap<>();
    Set<Integer> usedGroupIds = new HashSet<>();
    for (Transition transition : committed) {
      List<Integer> scope = transition.groups().stream().map(GroupPlan::groupId).toList();
      if (Collections.disjoint(usedGroupIds, scope)) {
        batches.add(new ActivationBatch(new ArrayList<>()));
        openBatchesByScope.put(scope, batches.getLast());
      }
      ActivationBatch batch = openBatchesByScope.get(scope);
      if (batch != null) {
        batch.transitions.add(transition);
      } else {
        openBatchesByScope.keySet().removeIf(other -> !Collections.disjoint(other, scope));
      }
      usedGroupIds.addAll(scope);
    }
    return batches;
  }

  /** Returns the changes before the first that {@code isReady} rejects, if there are any. */
  Optional<ActivationBatch> selectPrefix(Predicate<Transition> isReady) {
    List<Transition> prefix = transitions.stream().takeWhile(isReady).toList();
    return prefix.isEmpty() ? Optional.empty() : Optional.of(new ActivationBatch(prefix));
  }

  GroupPlan getDecidingGroup(Deployment deployment) {
    return deployment.getCurrentGroup(getGroups().getFirst());
  }

  /** Returns the earliest activation tick. Few batches need {@code observations} for that. */
  long findMinimumTick(Deployment deployment, Supplier<Observation> observations) {
    long minimumTick = deployment.getEpoch().activationTick() + 1;
    SlowStepGaps gaps = new SlowStepGaps(deployment, transitions);
    return gaps.isEmpty()
        ? minimumTick
        : Math.max(minimumTick, gaps.findGapTick(observations.get(), getDecidingGroup(deployment)));
  }

  GatewayCommand.Activate createRequest(long minimumTick) {
    List<Long> epochs = transitions.stream().map(Transition::epoch).toList();
    return new GatewayCommand.Activate(
        epochs.getLast(),
        epochs.subList(0, epochs.size() - 1),
        getGroups().getFirst().groupId(),
        getGroups().stream().mapToInt(GroupPlan::groupId).toArray(),
        minimumTick);
  }

  /**
   * Returns the epochs that have activated together with the first change, once every group has
   * sealed their go and their activation tick; until then none.
   */
  List<Epoch> listActivatedEpochs(Deployment deployment, Observation observation) {
    List<Epoch> epochs = List.of();
    for (GroupPlan group : getGroups()) {
      epochs = listActivatedEpochs(observation, deployment.getCurrentGroup(group));
      if (epochs.isEmpty()) {
        break;
      }
    }
    return epochs;
  }

  private List<Epoch> listActivatedEpochs(Observation observation, GroupPlan group) {
    for (var member : observation.getMembers(group).values()) {
      for (Epoch first : member.unappliedEpochs()) {
        if (first.number() == transitions.getFirst().epoch()
            && member.sealedTick() >= first.activationTick()) {
          return member.unappliedEpochs().stream()
              .filter(epoch -> epoch.activationTick() == first.activationTick())
              .toList();
        }
      }
    }
    return List.of();
  }

  private List<GroupPlan> getGroups() {
    return transitions.getLast().groups();
  }
}
