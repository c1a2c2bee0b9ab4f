package io.bumpless.manager.planning;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.Deployment;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.analysis.Mode;
import io.bumpless.protocol.GatewayAssignment;
import java.util.ArrayList;
import java.util.List;

/** Converts the manager's state to the input of placement and the analysis. */
public final class Modes {
  private Modes() {}

  /** Returns the newest revision of {@code deployment}, with each component on its targets. */
  public static Mode createMode(Deployment deployment, Observation observation) {
    return createMode(deployment, RunningComponents.EMPTY.withDeployment(deployment), observation);
  }

  /** {@code running} are those of {@code deployment}. */
  static Mode createMode(
      Deployment deployment, RunningComponents running, Observation observation) {
    List<SubstationSpec> substations = new ArrayList<>();
    for (GatewayAssignment.GroupPlan group : deployment.groups().values()) {
      for (GatewayAssignment.SubstationPlan substation :
          group.revisions().getLast().substations()) {
        String commandFrom = running.getName(substation.commandStreamId());
        substations.add(new SubstationSpec(substation.name(), commandFrom, group.name()));
      }
    }
    return new Mode(deployment.network().timing(), substations, running.listTasks(observation));
  }
}
