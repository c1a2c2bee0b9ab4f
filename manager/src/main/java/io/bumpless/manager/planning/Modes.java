package io.bumpless.manager.planning;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.analysis.Mode;
import io.bumpless.protocol.GatewayAssignment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts the manager's state to the input of placement and the analysis. */
public final class Modes {
  private Modes() {}

  /** Returns the newest revision of {@code deployment}, with each component on its targets. */
  public static Mode createMode(Deployment deployment, Observation observation) {
    Map<Integer, Mode.Task> tasksByStream = new LinkedHashMap<>();
    for (DeployedComponent component : deployment.listRunningComponents()) {
      tasksByStream.put(
          component.streamId(),
          new Mode.Task(
              component.spec(),
              component.hosting().targets(),
              component.hosting().plannedFinishUs(),
              observation.getStateBytes(component),
              component.profile().stateFormat()));
    }
    List<SubstationSpec> substations = new ArrayList<>();
    for (GatewayAssignment.GroupPlan group : deployment.groups().values()) {
      for (GatewayAssignment.SubstationPlan substation :
          group.revisions().getLast().substations()) {
        String commandFrom = requireNonNull(tasksByStream.get(substation.commandStreamId())).name();
        substations.add(new SubstationSpec(substation.name(), commandFrom, group.name()));
      }
    }
    return new Mode(
        deployment.network().timing(), substations, List.copyOf(tasksByStream.values()));
  }
}
