package io.bumpless.manager;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Builds networks whose region N is the chain sub-N, filter-N, control-N. */
final class TestNetwork {
  static final Timing TIMING = new Timing(20, 100_000, 40_000);

  /** The editable fields of one component. */
  static final class Component {
    final SortedMap<String, String> params = new TreeMap<>();
    String type = "probe";
    String version = "1";
    String artifactSha256;
    List<String> inputs;
    List<String> delayedInputs = List.of();
    List<String> nodes = List.of();
    int replicas = 2;
    long wcetUs = 5;
  }

  final Map<String, SubstationSpec> substations = new LinkedHashMap<>();
  final Map<String, Component> components = new LinkedHashMap<>();
  Timing timing = TIMING;

  /** Pins filter-0 to worker-0 and worker-1, and leaves the rest to automatic placement. */
  TestNetwork(int regionCount) {
    for (int region = 0; region < regionCount; region++) {
      addRegion(region);
    }
    getComponent("filter-0").nodes = List.of("worker-0", "worker-1");
  }

  void addRegion(int region) {
    substations.put(
        "sub-" + region, new SubstationSpec("sub-" + region, "control-" + region, null));
    addComponent("filter-" + region, "sub-" + region);
    addComponent("control-" + region, "filter-" + region);
  }

  /**
   * Makes one region of all: filter-N, estimator-N, hub, area-N and control-N are a chain, and hub
   * is common.
   */
  void connectRegions() {
    List<String> estimators = new ArrayList<>();
    for (int region = 0; region < substations.size(); region++) {
      estimators.add("estimator-" + region);
      addComponent(estimators.getLast(), "filter-" + region);
      addComponent("area-" + region, "hub");
      getComponent("control-" + region).inputs = List.of("area-" + region);
      substations.put(
          "sub-" + region,
          new SubstationSpec("sub-" + region, "control-" + region, "group-" + region));
    }
    addComponent("hub", "");
    getComponent("hub").inputs = estimators;
  }

  void removeRegion(int region) {
    substations.remove("sub-" + region);
    components.remove("filter-" + region);
    components.remove("control-" + region);
  }

  void addComponent(String name, String input) {
    components.put(name, new Component());
    getComponent(name).inputs = List.of(input);
  }

  Component getComponent(String name) {
    return components.get(name);
  }

  Network build() {
    List<ComponentSpec> specs = new ArrayList<>();
    components.forEach(
        (name, component) ->
            specs.add(
                new ComponentSpec(
                    new ComponentDefinition(
                        name,
                        component.type,
                        component.artifactSha256,
                        component.version,
                        component.inputs,
                        component.delayedInputs,
                        component.wcetUs,
                        new TreeMap<>(component.params),
                        ComponentDefinition.FailedInputPolicy.FAIL,
                        false),
                    component.replicas,
                    component.nodes)));
    return new Network(timing, List.copyOf(substations.values()), specs);
  }
}
