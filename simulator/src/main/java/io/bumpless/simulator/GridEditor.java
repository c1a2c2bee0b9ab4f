package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.validation.NetworkValidator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Generates one connected grid of probes, and small random edits of it. Many of them are
 * independent of each other, although each is upstream or downstream of most others.
 */
final class GridEditor {
  private static final String SLOW_PREFIX = "slow-";
  private static final int AREA_COUNT = 3;
  private static final int SUBSTATIONS_PER_AREA = 2;
  private static final int MIN_COMPONENT_COUNT = 23;
  private static final int MAX_COMPONENT_COUNT = 33;
  private static final List<Integer> STATE_SIZES_BYTES = List.of(0, 8, 64, 4096, 4096, 65_536);

  private final RandomGenerator random;
  private final RandomPlacement placement;
  private final Map<String, SubstationSpec> substations = new LinkedHashMap<>();
  private final Map<String, ComponentSpec> components = new LinkedHashMap<>();
  private int nameCount;

  GridEditor(RandomGenerator random, List<String> workers, int minReplicas) {
    this.random = random;
    placement = new RandomPlacement(random, workers, minReplicas);
  }

  /**
   * A wide-area component reads the estimator of each area, and feeds each area. A slow component
   * of each area feeds the next one.
   */
  Network createGrid(Timing timing) {
    List<String> estimators =
        IntStream.range(0, AREA_COUNT).mapToObj(area -> "estimator-" + area).toList();
    addComponent("wide-area", estimators);
    for (int area = 0; area < AREA_COUNT; area++) {
      List<String> filters = new ArrayList<>();
      for (int index = 0; index < SUBSTATIONS_PER_AREA; index++) {
        String name = "s" + area + index;
        filters.add(addComponent("filter-" + name, List.of(name)));
        String control = addComponent("control-" + name, List.of("area-" + area));
        substations.put(
            name,
            new SubstationSpec(name, addComponent("relay-" + name, List.of(control)), "g" + area));
      }
      String estimator = addComponent(estimators.get(area), filters);
      setInputs(estimator, filters, List.of(estimators.get((area + 1) % AREA_COUNT)));
      String slow = addComponent(SLOW_PREFIX + area, List.of(estimator));
      changeRate(slow, timing);
      String next = SLOW_PREFIX + (area + 1) % AREA_COUNT;
      List<String> inputs = List.of(estimator, "wide-area");
      setInputs(addComponent("area-" + area, inputs), inputs, List.of(next));
    }
    return buildNetwork(timing);
  }

  /** Returns {@code current} with one valid edit. */
  Network editNetwork(Network current) {
    while (true) {
      loadNetwork(current);
      boolean canGrow = components.size() < MAX_COMPONENT_COUNT;
      switch (random.nextInt(18)) {
        case 0, 1 ->
            components.computeIfPresent(
                chooseComponent(), (_, old) -> placement.placeComponent(old.definition()));
        case 2, 3 -> {
          if (canGrow) {
            insertStage(chooseComponent());
          }
        }
        case 4 -> {
          if (components.size() > MIN_COMPONENT_COUNT) {
            removeComponent(chooseComponent());
          }
        }
        case 5, 6 -> toggleInput(chooseComponent(), chooseComponent());
        case 7 -> toggleDelayedInput(chooseComponent(), chooseComponent());
        case 8 -> {
          if (canGrow) {
            addSubstation();
          }
        }
        case 9 -> removeOrRedirectSubstation(chooseElement(substations.keySet()));
        case 10, 11 ->
            Optional.of(SLOW_PREFIX + random.nextInt(AREA_COUNT))
                .filter(components::containsKey)
                .ifPresent(name -> changeRate(name, current.timing()));
        default -> upgradeComponent(chooseComponent(), Map.of());
      }
      Network edited = buildNetwork(current.timing());
      if (!NetworkDiff.compute(current, edited).isEmpty()
          && NetworkValidator.validate(edited).isEmpty()) {
        return edited;
      }
    }
  }

  /** Returns {@code current} with new versions of about half of its components. */
  Network upgradeMany(Network current) {
    loadNetwork(current);
    for (int count = 0; count < components.size() / 2; count++) {
      upgradeComponent(chooseComponent(), Map.of());
    }
    return buildNetwork(current.timing());
  }

  /** Returns {@code current} with one version that no rehearsal may pass. */
  Network addDefect(Network current) {
    loadNetwork(current);
    upgradeComponent(chooseComponent(), Map.of("fault", "throw"));
    return buildNetwork(current.timing());
  }

  private void loadNetwork(Network network) {
    substations.clear();
    components.clear();
    network.substations().forEach(spec -> substations.put(spec.name(), spec));
    network.components().forEach(spec -> components.put(spec.name(), spec));
  }

  private Network buildNetwork(Timing timing) {
    return new Network(timing, List.copyOf(substations.values()), List.copyOf(components.values()));
  }

  private String addComponent(String name, List<String> inputs) {
    SortedMap<String, String> params = new TreeMap<>();
    params.put("state_bytes", chooseElement(STATE_SIZES_BYTES).toString());
    components.put(name, placement.placeComponent(createVersion(name, inputs, List.of(), params)));
    return name;
  }

  private void upgradeComponent(String name, Map<String, String> addedParams) {
    ComponentDefinition old = getDefinition(name);
    SortedMap<String, String> params = new TreeMap<>(old.params());
    params.putAll(addedParams);
    setDefinition(
        createVersion(name, old.inputs(), old.delayedInputs(), params)
            .withRate(old.rate())
            .withWcet(old.wcetUs()));
  }

  private void changeRate(String name, Timing timing) {
    StepRate rate = RandomRates.chooseRate(random, timing, 0.8);
    setDefinition(RandomRates.applyRate(getDefinition(name), rate, timing));
  }

  private void insertStage(String consumer) {
    List<String> inputs = new ArrayList<>(getDefinition(consumer).inputs());
    int index = random.nextInt(inputs.size());
    inputs.set(index, addComponent("stage-" + nameCount++, List.of(inputs.get(index))));
    setInputs(consumer, inputs, getDefinition(consumer).delayedInputs());
  }

  /** Its readers get its first input instead. */
  private void removeComponent(String name) {
    String successor = getDefinition(name).inputs().getFirst();
    components.remove(name);
    replaceInput(name, successor);
    substations.replaceAll(
        (_, spec) ->
            spec.commandFrom().equals(name)
                ? new SubstationSpec(spec.name(), successor, spec.group())
                : spec);
  }

  private void toggleInput(String consumer, String producer) {
    ComponentDefinition old = getDefinition(consumer);
    List<String> inputs = new ArrayList<>(old.inputs());
    if (inputs.size() > 1 && random.nextBoolean()) {
      inputs.remove(random.nextInt(inputs.size()));
    } else {
      inputs.add(random.nextInt(inputs.size() + 1), producer);
    }
    setInputs(consumer, inputs, old.delayedInputs());
  }

  private void toggleDelayedInput(String consumer, String producer) {
    ComponentDefinition old = getDefinition(consumer);
    setInputs(
        consumer, old.inputs(), old.delayedInputs().isEmpty() ? List.of(producer) : List.of());
  }

  /** It joins a group or gets a new one, and its relay may read the grid. */
  private void addSubstation() {
    String name = "s-" + nameCount++;
    String group =
        random.nextBoolean() ? "group-" + name : chooseElement(substations.values()).group();
    List<String> inputs = random.nextInt(4) == 0 ? List.of(name) : List.of(name, chooseComponent());
    substations.put(name, new SubstationSpec(name, addComponent("relay-" + name, inputs), group));
  }

  private void removeOrRedirectSubstation(String name) {
    if (substations.size() > AREA_COUNT * SUBSTATIONS_PER_AREA && random.nextInt(3) != 0) {
      substations.remove(name);
      replaceInput(name, chooseElement(substations.keySet()));
    } else {
      substations.computeIfPresent(
          name, (_, old) -> new SubstationSpec(name, chooseComponent(), old.group()));
    }
  }

  private void replaceInput(String removed, String successor) {
    for (String consumer : List.copyOf(components.keySet())) {
      ComponentDefinition old = getDefinition(consumer);
      setInputs(
          consumer,
          old.inputs().stream()
              .map(input -> input.equals(removed) ? successor : input)
              .distinct()
              .toList(),
          old.delayedInputs().stream().filter(input -> !input.equals(removed)).toList());
    }
  }

  private void setInputs(String name, List<String> inputs, List<String> delayedInputs) {
    ComponentDefinition source =
        NetworkGenerator.createProbe(name, "", List.copyOf(inputs), delayedInputs, new TreeMap<>());
    setDefinition(getDefinition(name).withInputsOf(source));
  }

  private ComponentDefinition createVersion(
      String name,
      List<String> inputs,
      List<String> delayedInputs,
      SortedMap<String, String> params) {
    params.put("writes_per_tick", Integer.toString(random.nextInt(3)));
    params.put(
        "state_format", Integer.toString(random.nextInt(NetworkGenerator.STATE_FORMAT_COUNT)));
    return NetworkGenerator.createProbe(
        name, Integer.toString(random.nextInt(1000)), inputs, delayedInputs, params);
  }

  private ComponentDefinition getDefinition(String name) {
    return requireNonNull(components.get(name)).definition();
  }

  private void setDefinition(ComponentDefinition definition) {
    components.computeIfPresent(
        definition.name(), (_, old) -> new ComponentSpec(definition, old.replicas(), old.nodes()));
  }

  private String chooseComponent() {
    return chooseElement(components.keySet());
  }

  private <T> T chooseElement(Collection<T> elements) {
    return List.copyOf(elements).get(random.nextInt(elements.size()));
  }
}
