package io.bumpless.model;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The whole desired control network, as a network file states it. */
public record Network(
    Timing timing, List<SubstationSpec> substations, List<ComponentSpec> components) {

  /** Returns a name that two entries have, if there is one. */
  public Optional<String> findDuplicateName() {
    Set<String> names = HashSet.newHashSet(substations.size() + components.size());
    return Stream.concat(
            substations.stream().map(SubstationSpec::name),
            components.stream().map(ComponentSpec::name))
        .filter(name -> !names.add(name))
        .findFirst();
  }

  /** Returns the names whose delayed consumers get a {@link HeldValue}. */
  public Set<String> findHeldNames() {
    return components.stream()
        .filter(ComponentSpec::hasLongPeriod)
        .map(ComponentSpec::name)
        .collect(Collectors.toSet());
  }

  /** Returns this network with {@link SemanticsVersion#CURRENT} in every definition. */
  public Network withCurrentSemantics() {
    return new Network(
        timing, substations, components.stream().map(ComponentSpec::withCurrentSemantics).toList());
  }
}
