package io.bumpless.manager.planning;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Topology;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.validation.NetworkValidator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The checks of a network against the cluster that need no component code. */
public final class ChangeValidator {
  private ChangeValidator() {}

  /**
   * Returns the reasons to refuse {@code network}, which differs from the running one by {@code
   * diff}.
   */
  static List<String> validate(
      Topology topology, Deployment deployment, Network network, NetworkDiff diff) {
    List<String> errors = new ArrayList<>(NetworkValidator.validateEdited(network, diff));
    if (network.substations().isEmpty() && deployment.network().substations().isEmpty()) {
      errors.add("neither the running network nor the new one has a substation");
    }
    errors.addAll(SignalRedefinitions.findErrors(deployment.network(), network, diff));
    int rateHz = deployment.network().timing().rateHz();
    if (deployment.getEpoch().number() > 0 && network.timing().rateHz() != rateHz) {
      errors.add(
          "rate_hz=%d differs from the cluster's rate_hz=%d, which is fixed for its life"
              .formatted(network.timing().rateHz(), rateHz));
    }
    errors.addAll(findWorkerErrors(topology, network));
    errors.addAll(findMovedSubstations(deployment, network));
    return errors;
  }

  private static List<String> findWorkerErrors(Topology topology, Network network) {
    List<String> errors = new ArrayList<>();
    Set<String> workers = new HashSet<>(topology.getNames(NodeRole.WORKER));
    for (ComponentSpec component : network.components()) {
      if (component.replicas() > workers.size()) {
        errors.add(
            "component %s: replicas=%d exceeds the cluster's %d workers"
                .formatted(component.name(), component.replicas(), workers.size()));
      }
      for (String node : component.nodes()) {
        if (!workers.contains(node)) {
          errors.add(
              "component " + component.name() + ": " + node + " is not a worker of this cluster");
        }
      }
    }
    return errors;
  }

  private static List<String> findMovedSubstations(Deployment deployment, Network network) {
    List<String> errors = new ArrayList<>();
    Map<String, String> groupNames = GroupPlanner.getGroupNames(deployment);
    for (SubstationSpec substation : network.substations()) {
      String running = groupNames.get(substation.name());
      if (running != null && substation.group() != null && !running.equals(substation.group())) {
        errors.add(
            "substation %s: moving it from group %s to %s takes two changes; remove it, then add it"
                .formatted(substation.name(), running, substation.group()));
      }
    }
    return errors;
  }

  /** Returns the errors of a deployment into which separately planned changes are merged. */
  static List<String> validateMerged(Deployment deployment) {
    List<String> errors = NetworkValidator.validate(deployment.network());
    Map<String, ComponentProfile> profiles = new HashMap<>();
    for (DeployedComponent component : deployment.listRunningComponents()) {
      profiles.put(component.spec().name(), component.profile());
    }
    return errors.isEmpty()
        ? checkPayloadTypes(deployment.network().components(), profiles::get)
        : errors;
  }

  /** Returns an error for each edge whose producer and consumer declare different payload types. */
  static List<String> checkPayloadTypes(
      List<ComponentSpec> consumers, Function<String, @Nullable ComponentProfile> profiles) {
    List<String> errors = new ArrayList<>();
    for (ComponentSpec component : consumers) {
      List<String> inputs = new ArrayList<>(component.definition().inputs());
      inputs.addAll(component.definition().delayedInputs());
      List<String> expectedTypes = requireNonNull(profiles.apply(component.name())).inputTypes();
      for (int index = 0; index < Math.min(inputs.size(), expectedTypes.size()); index++) {
        ComponentProfile producer = profiles.apply(inputs.get(index));
        String expected = expectedTypes.get(index);
        if (producer != null
            && !expected.isEmpty()
            && !producer.outputType().isEmpty()
            && !expected.equals(producer.outputType())) {
          errors.add(
              "component "
                  + component.name()
                  + " expects payload type "
                  + expected
                  + " from "
                  + inputs.get(index)
                  + ", which produces "
                  + producer.outputType());
        }
      }
    }
    return errors;
  }
}
