package io.bumpless.model;

import java.util.List;

/** The whole desired control network, as a network file states it. */
public record Network(
    Timing timing, List<SubstationSpec> substations, List<ComponentSpec> components) {

  /** Returns this network with {@link SemanticsVersion#CURRENT} in every definition. */
  public Network withCurrentSemantics() {
    return new Network(
        timing, substations, components.stream().map(ComponentSpec::withCurrentSemantics).toList());
  }
}
