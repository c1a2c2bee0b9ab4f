package io.bumpless.manager.planning;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.placement.Placement;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.PlanReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Plans the first network of a cluster that does not run, as its manager would. */
public final class OfflinePlanner {
  private OfflinePlanner() {}

  /** {@code profiles} has what the code of each component declares, by name. */
  public static PlanReport planNetwork(
      Topology topology, Network network, Map<String, ComponentProfile> profiles) {
    Deployment empty = DesiredState.EMPTY.deployment();
    NetworkDiff diff = NetworkDiff.compute(empty.network(), network);
    List<String> errors = ChangeValidator.validate(topology, empty, network, diff);
    errors.addAll(ChangeValidator.checkPayloadTypes(network.components(), profiles::get));
    if (!errors.isEmpty()) {
      return Plan.createRefusal(0, errors).report();
    }
    List<Mode.Task> tasks = new ArrayList<>();
    for (ComponentSpec spec : network.components()) {
      ComponentProfile profile = requireNonNull(profiles.get(spec.name()));
      tasks.add(new Mode.Task(spec, List.of(), profile.stateBytes(), profile.stateFormat()));
    }
    Map<String, String> groupNames = new HashMap<>();
    GroupPlanner.assignGroups(network, new HashSet<>(), groupNames);
    List<SubstationSpec> substations =
        network.substations().stream()
            .map(
                spec ->
                    new SubstationSpec(
                        spec.name(), spec.commandFrom(), groupNames.get(spec.name())))
            .toList();
    PlanReport report =
        PlanReporter.reportInitialNetwork(
            Placement.planInitialNetwork(topology, new Mode(network.timing(), substations, tasks)));
    return PlanAdvice.addWarnings(report, topology, network, diff, Set.of());
  }
}
