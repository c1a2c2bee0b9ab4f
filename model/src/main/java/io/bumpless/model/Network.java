package io.bumpless.model;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The whole desired control network, as a network file states it. */
public record Network(
    Timing timing,
    List<SubstationSpec> substations,
    List<ComponentSpec> components,
    @Since(4) List<SignalSpec> signals) {

  /** An API request may omit the signals. */
  public Network {
    signals = Objects.requireNonNullElse(signals, List.of());
    if (signals.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("signals has a null entry");
    }
  }

  /** Creates a network without signals. */
  public Network(Timing timing, List<SubstationSpec> substations, List<ComponentSpec> components) {
    this(timing, substations, components, List.of());
  }

  /** Returns the name of each substation, component and signal. */
  public Stream<String> streamNames() {
    return Stream.concat(
        Stream.concat(
            substations.stream().map(SubstationSpec::name),
            components.stream().map(ComponentSpec::name)),
        signals.stream().map(SignalSpec::name));
  }

  /** Returns a name that two entries have, if there is one. */
  public Optional<String> findDuplicateName() {
    Set<String> names = HashSet.newHashSet(substations.size() + components.size());
    return streamNames().filter(name -> !names.add(name)).findFirst();
  }

  /** Returns the names whose delayed consumers get a {@link HeldValue}. */
  public Set<String> findHeldNames() {
    return Stream.concat(
            components.stream().filter(ComponentSpec::hasLongPeriod).map(ComponentSpec::name),
            signals.stream().map(SignalSpec::name))
        .collect(Collectors.toSet());
  }

  public Network withComponents(List<ComponentSpec> newComponents) {
    return new Network(timing, substations, newComponents, signals);
  }

  /** Returns this network with {@link SemanticsVersion#CURRENT} in every definition. */
  public Network withCurrentSemantics() {
    return withComponents(components.stream().map(ComponentSpec::withCurrentSemantics).toList());
  }
}
