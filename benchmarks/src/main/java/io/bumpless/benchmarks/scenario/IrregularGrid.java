package io.bumpless.benchmarks.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Gatherers;

/**
 * One connected graph of unequal areas, and the edits that operators make to it. In each area,
 * chains of filters lead through concentrators to an estimator, and from there through zones to
 * chains of relays. Wide-area schemes read every estimator and feed some zones, in the same tick.
 */
final class IrregularGrid {
  private static final int MIN_AREA_SIZE = 10;
  private static final int MAX_AREA_SIZE = 500;

  /** The area size whose estimator takes {@link GridClass#estimatorStepUs}. */
  private static final double REFERENCE_AREA_SIZE = 20;

  private static final int MAX_CHAIN_LENGTH = 3;
  private static final int MIN_FAN_SIZE = 4;
  private static final int MAX_FAN_SIZE = 24;

  /** The standard deviation of the logarithm of step times. */
  private static final double STEP_TIME_SIGMA = 0.7;

  private static final double MAX_STEP_TIME_FACTOR = 8;

  /** The parameters that the class of the grid leaves open. */
  record Shape(
      int substationCount, int schemeCount, int maxGroupSize, int stepPercent, int busyPercent) {}

  private record Area(
      ProbeEntry estimator, List<ProbeEntry> zones, List<ProbeEntry> relays, int size) {}

  private final GridClass gridClass;
  private final Shape shape;
  private final Random random;
  private final Map<String, ProbeEntry> components = new LinkedHashMap<>();
  private final List<Map<String, String>> substations = new ArrayList<>();
  private final List<Area> areas = new ArrayList<>();
  private int createdCount;

  IrregularGrid(GridClass gridClass, Shape shape, long seed) {
    this.gridClass = gridClass;
    this.shape = shape;
    random = new Random(seed);
    while (substations.size() < shape.substationCount) {
      addArea(drawAreaSize(shape.substationCount - substations.size()));
    }
    for (int index = 1; index < areas.size(); index++) {
      // A tie line: one area watches the other in the same tick, and is watched a tick later.
      Area neighbor = areas.get(random.nextInt(index));
      chooseElement(areas.get(index).zones).inputs.add(neighbor.estimator.name);
      neighbor.estimator.delayedInputs.add(areas.get(index).estimator.name);
    }
    for (int index = 0; index < shape.schemeCount; index++) {
      addWideAreaScheme();
    }
  }

  ProbeEntry getLargestEstimator() {
    return Collections.max(areas, Comparator.comparingInt(Area::size)).estimator;
  }

  void upgradeComponents(int count) {
    sampleElements(List.copyOf(components.values()), count).forEach(entry -> entry.version++);
  }

  /** Makes the relays of a random area half again as slow, and those of another as much faster. */
  void moveHotSpot() {
    List<Area> pair = sampleElements(areas, 2);
    pair.getFirst().relays.forEach(relay -> scaleStep(relay, 1.5));
    pair.getLast().relays.forEach(relay -> scaleStep(relay, 1 / 1.5));
  }

  /** Adds a wide-area scheme, and in one area guards that read another zone before 25 relays. */
  void restructureGrid() {
    addWideAreaScheme();
    Area area = chooseElement(areas);
    for (ProbeEntry relay : sampleElements(area.relays, 25)) {
      ProbeEntry guard = addStage("guard", relay.inputs.getFirst());
      relay.inputs.set(0, guard.name);
      String zone = chooseElement(area.zones).name;
      if (!guard.inputs.contains(zone)) {
        guard.inputs.add(zone);
      }
    }
  }

  /** Returns the content of a network file. */
  Map<String, Object> toDocument() {
    return Map.of(
        "rate_hz", gridClass.rateHz(),
        "deadline_ms", gridClass.deadlineMs(),
        "input_wait_ms", gridClass.inputWaitMs(),
        "replicas", 3,
        "substations", substations,
        "components", components.values().stream().map(ProbeEntry::toDocument).toList());
  }

  /** The logarithm of the size is uniform, and no area takes more than half of a large grid. */
  private int drawAreaSize(int remainingCount) {
    double maxSize = Math.clamp(shape.substationCount / 2, MIN_AREA_SIZE, MAX_AREA_SIZE);
    int size = (int) (MIN_AREA_SIZE * Math.pow(maxSize / MIN_AREA_SIZE, random.nextDouble()));
    return size > remainingCount - MIN_AREA_SIZE ? remainingCount : size;
  }

  private void addArea(int size) {
    List<ProbeEntry> filters = new ArrayList<>();
    for (int index = 0; index < size; index++) {
      filters.add(addChain("filter", Grid.getSubstationName(substations.size() + index)).getLast());
    }
    ProbeEntry estimator =
        addComponent(
            "estimator", gridClass.estimatorStepUs() * Math.cbrt(size / REFERENCE_AREA_SIZE));
    estimator.parameters.put("state_bytes", 16_384L * size);
    estimator.parameters.put("writes_per_tick", 16L);
    estimator.parameters.put("output_bytes", 512L + 8L * size);
    for (List<ProbeEntry> fan : splitIntoFans(filters)) {
      ProbeEntry concentrator = addComponent("concentrator", drawStepUs() * 2);
      fan.forEach(filter -> concentrator.inputs.add(filter.name));
      estimator.inputs.add(concentrator.name);
    }
    Area area = new Area(estimator, new ArrayList<>(), new ArrayList<>(), size);
    int firstIndex = substations.size();
    int groupCount = Math.ceilDiv(size, shape.maxGroupSize);
    for (List<ProbeEntry> fan : splitIntoFans(filters)) {
      area.zones.add(addStage("zone", estimator.name));
      for (ProbeEntry filter : fan) {
        List<ProbeEntry> relays = addChain("relay", area.zones.getLast().name);
        if (random.nextInt(4) == 0) {
          relays.getFirst().inputs.add(filter.name);
        }
        area.relays.addAll(relays);
        int groupIndex = (substations.size() - firstIndex) * groupCount / size;
        substations.add(
            Map.of(
                "name", Grid.getSubstationName(substations.size()),
                "command_from", relays.getLast().name,
                "group", "area-%d-%d".formatted(areas.size(), groupIndex)));
      }
    }
    areas.add(area);
  }

  private void addWideAreaScheme() {
    ProbeEntry scheme =
        addComponent("wide-area", gridClass.estimatorStepUs() * random.nextDouble(0.1, 0.6));
    scheme.parameters.put("output_bytes", 512L);
    for (Area area : areas) {
      scheme.inputs.add(area.estimator.name);
      sampleElements(area.zones, random.nextInt(1, 2 + area.zones.size() / 3))
          .forEach(zone -> zone.inputs.add(scheme.name));
    }
  }

  private List<List<ProbeEntry>> splitIntoFans(List<ProbeEntry> entries) {
    return entries.stream()
        .gather(Gatherers.windowFixed(random.nextInt(MIN_FAN_SIZE, MAX_FAN_SIZE + 1)))
        .toList();
  }

  private List<ProbeEntry> addChain(String kind, String input) {
    List<ProbeEntry> chain = new ArrayList<>();
    for (int count = random.nextInt(1, MAX_CHAIN_LENGTH + 1); count > 0; count--) {
      chain.add(addStage(kind, chain.isEmpty() ? input : chain.getLast().name));
    }
    return chain;
  }

  private ProbeEntry addStage(String kind, String input) {
    ProbeEntry stage = addComponent(kind, drawStepUs());
    stage.inputs.add(input);
    return stage;
  }

  private ProbeEntry addComponent(String kind, double stepUs) {
    ProbeEntry component = new ProbeEntry(kind + "-" + createdCount++, List.of(), false);
    setStepTime(component, stepUs * shape.stepPercent / 100);
    components.put(component.name, component);
    return component;
  }

  private void scaleStep(ProbeEntry component, double factor) {
    setStepTime(
        component,
        factor * (component.unusedUs + component.parameters.getOrDefault("busy_us", 0L)));
    component.version++;
  }

  private void setStepTime(ProbeEntry component, double stepUs) {
    long busyUs = Math.round(stepUs * shape.busyPercent / 100);
    component.parameters.put("busy_us", busyUs);
    component.unusedUs = Math.round(stepUs) - busyUs;
  }

  private double drawStepUs() {
    return gridClass.medianStepUs()
        * Math.min(MAX_STEP_TIME_FACTOR, Math.exp(STEP_TIME_SIGMA * random.nextGaussian()));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private <T> List<T> sampleElements(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }
}
