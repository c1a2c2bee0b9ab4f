package io.bumpless.simulator;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentDefinition.FailedInputPolicy;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.NetworkMerge;
import io.bumpless.model.validation.NetworkValidator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates random valid networks of probes, and changes to them. Names come from a small set, so
 * that removed ones return. A component reads only components with a lower name, so there is no
 * loop.
 */
final class NetworkGenerator {
  static final Timing TIMING = new Timing(20, 100_000, 40_000);
  static final int STATE_FORMAT_COUNT = 2;

  private static final int GROUP_COUNT = 3;
  private static final int MAX_SUBSTATIONS = 6;
  private static final int MAX_COMPONENTS = 10;
  private static final int MAX_SIGNALS = 2;
  private static final String SIGNAL_PREFIX = "v";
  private static final int MAX_EDIT_ATTEMPTS = 4;
  static final int WCET_US = 10;

  private final double crossGroupProbability;
  private final RandomGenerator random;
  private final RandomPlacement placement;
  private final int minStateBytes;
  private final double slowProbability;

  NetworkGenerator(RandomGenerator random, List<String> workers, int minReplicas) {
    crossGroupProbability = random.nextBoolean() ? 0.17 : 0.02;
    this.random = random;
    placement = new RandomPlacement(random, workers, minReplicas);
    // The largest state is 512 times as large, and then takes many chunks to copy.
    minStateBytes = random.nextInt(10) == 0 ? 4096 : 8;
    slowProbability = random.nextBoolean() ? 0.5 : 0;
  }

  /** Returns a random successor of {@code current}, which may be empty. */
  Network changeNetwork(Network current) {
    Map<String, SubstationSpec> oldSubstations = new HashMap<>();
    Map<String, ComponentSpec> oldComponents = new HashMap<>();
    current.substations().forEach(substation -> oldSubstations.put(substation.name(), substation));
    current.components().forEach(component -> oldComponents.put(component.name(), component));
    List<String> substationNames = chooseNames("s", MAX_SUBSTATIONS, oldSubstations.keySet());
    List<String> componentNames = chooseNames("c", MAX_COMPONENTS, oldComponents.keySet());

    List<String> signalNames =
        chooseNames(
            SIGNAL_PREFIX,
            MAX_SIGNALS,
            NetworkDiff.indexByName(current.signals(), SignalSpec::name).keySet());
    List<String> sources = new ArrayList<>(substationNames);
    List<ComponentSpec> components = new ArrayList<>();
    for (String name : componentNames) {
      ComponentSpec old = oldComponents.get(name);
      ComponentDefinition definition =
          chooseDefinition(
              name, old == null ? null : old.definition(), sources, componentNames, signalNames);
      components.add(
          old == null || random.nextInt(5) == 0
              ? placement.placeComponent(definition)
              : new ComponentSpec(definition, old.replicas(), old.nodes()));
      sources.add(name);
    }
    List<SubstationSpec> substations = new ArrayList<>();
    for (String name : substationNames) {
      SubstationSpec old = oldSubstations.get(name);
      boolean isKept =
          old != null && componentNames.contains(old.commandFrom()) && random.nextInt(8) != 0;
      substations.add(
          isKept
              ? old
              : new SubstationSpec(
                  name,
                  chooseNeighbours(name, componentNames, 1).getFirst(),
                  "g" + getGroup(name)));
    }
    return new Network(
        current.timing(),
        substations,
        chooseRates(current.timing(), substations, components, oldComponents),
        signalNames.stream().map(this::createSignal).toList());
  }

  /** Returns a name that a network may have. */
  String chooseSignalName() {
    return SIGNAL_PREFIX + random.nextInt(MAX_SIGNALS);
  }

  /** A component that nothing reads in the same tick may be slow. */
  private List<ComponentSpec> chooseRates(
      Timing timing,
      List<SubstationSpec> substations,
      List<ComponentSpec> components,
      Map<String, ComponentSpec> oldComponents) {
    Set<String> awaitedNames = new HashSet<>();
    substations.forEach(substation -> awaitedNames.add(substation.commandFrom()));
    components.forEach(component -> awaitedNames.addAll(component.definition().inputs()));
    List<ComponentSpec> rated = new ArrayList<>();
    for (ComponentSpec component : components) {
      ComponentSpec old = oldComponents.get(component.name());
      StepRate rate;
      if (awaitedNames.contains(component.name()) || slowProbability == 0) {
        rate = StepRate.EVERY_TICK;
      } else {
        rate =
            old == null || random.nextInt(3) == 0
                ? RandomRates.chooseRate(random, timing, slowProbability)
                : old.definition().rate();
      }
      rated.add(
          new ComponentSpec(
              RandomRates.applyRate(component.definition(), rate, timing),
              component.replicas(),
              component.nodes()));
    }
    return rated;
  }

  /** Returns {@code current} with random edits of one group's entries. It is usually valid. */
  Network changeOneGroup(Network current) {
    int group = random.nextInt(GROUP_COUNT);
    Network edited = current;
    for (int attempt = 0; attempt < MAX_EDIT_ATTEMPTS; attempt++) {
      NetworkDiff diff = NetworkDiff.compute(current, changeNetwork(current));
      Set<String> names = new TreeSet<>(diff.collectNames());
      names.removeIf(name -> getGroup(name) != group || random.nextInt(3) == 0);
      edited = NetworkMerge.applyEdits(diff.selectEntries(names), current);
      if (NetworkValidator.validate(edited).isEmpty()) {
        break;
      }
    }
    return edited;
  }

  /** Returns {@code network} with one component that no rehearsal may pass. */
  Network addDefect(Network network) {
    List<ComponentSpec> components = new ArrayList<>(network.components());
    int index = random.nextInt(components.size());
    ComponentDefinition old = components.get(index).definition();
    SortedMap<String, String> params = new TreeMap<>(old.params());
    params.put("fault", random.nextBoolean() ? "throw" : "hang");
    components.set(
        index,
        placement.placeComponent(
            createDefinition(old.name(), old.inputs(), old.delayedInputs(), params)
                .withRate(old.rate())));
    return network.withComponents(components);
  }

  private List<String> chooseNames(String prefix, int maxCount, Set<String> oldNames) {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < maxCount; i++) {
      boolean wasPresent = oldNames.isEmpty() || oldNames.contains(prefix + i);
      if (i == 0 || random.nextDouble() < (wasPresent ? 0.85 : 0.4)) {
        names.add(prefix + i);
      }
    }
    return names;
  }

  private ComponentDefinition chooseDefinition(
      String name,
      @Nullable ComponentDefinition old,
      List<String> sources,
      List<String> componentNames,
      List<String> signalNames) {
    boolean isWiringKept =
        old != null
            && sources.containsAll(old.inputs())
            && old.delayedInputs().stream()
                .allMatch(input -> componentNames.contains(input) || signalNames.contains(input))
            && random.nextInt(8) != 0;
    if (old != null && isWiringKept) {
      return random.nextInt(3) != 0
          ? old
          : createDefinition(name, old.inputs(), old.delayedInputs(), chooseParams(name));
    }
    return createDefinition(
        name,
        chooseNeighbours(name, sources, 1 + random.nextInt(3)),
        Stream.concat(
                chooseDistinct(
                    componentNames,
                    random.nextInt(4) == 0 ? 1 : (slowProbability == 0 ? 0 : random.nextInt(4)))
                    .stream(),
                chooseDistinct(signalNames, random.nextInt(3) == 0 ? 1 : 0).stream())
            .toList(),
        chooseParams(name));
  }

  private ComponentDefinition createDefinition(
      String name,
      List<String> inputs,
      List<String> delayedInputs,
      SortedMap<String, String> params) {
    return createProbe(name, Integer.toString(random.nextInt(1000)), inputs, delayedInputs, params);
  }

  static ComponentDefinition createProbe(
      String name,
      String version,
      List<String> inputs,
      List<String> delayedInputs,
      SortedMap<String, String> params) {
    return new ComponentDefinition(
        name,
        "probe",
        null,
        version,
        inputs,
        delayedInputs,
        WCET_US,
        params,
        FailedInputPolicy.FAIL,
        false);
  }

  /** Its range admits every value that is sent. */
  private SignalSpec createSignal(String name) {
    Double min = random.nextInt(8) == 0 ? -random.nextDouble() : null;
    return new SignalSpec(name, SignalSpec.Type.NUMBER, 1, min, null, List.of());
  }

  private SortedMap<String, String> chooseParams(String name) {
    SortedMap<String, String> params = new TreeMap<>();
    params.put(
        "state_bytes",
        Integer.toString(getNumber(name) == 7 ? 0 : minStateBytes << getNumber(name)));
    params.put("writes_per_tick", Integer.toString(random.nextInt(3)));
    params.put("state_format", Integer.toString(random.nextInt(STATE_FORMAT_COUNT)));
    return params;
  }

  /** Prefers the group of {@code name}, so that regions stay apart, merge and split. */
  private List<String> chooseNeighbours(String name, List<String> candidates, int count) {
    List<String> near =
        candidates.stream().filter(other -> getGroup(other) == getGroup(name)).toList();
    return chooseDistinct(
        near.isEmpty() || random.nextDouble() < crossGroupProbability ? candidates : near, count);
  }

  private List<String> chooseDistinct(List<String> candidates, int count) {
    List<String> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
  }

  private static int getGroup(String name) {
    return getNumber(name) % GROUP_COUNT;
  }

  private static int getNumber(String name) {
    return Integer.parseInt(name.substring(1));
  }
}
