package io.bumpless.model;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Builds small networks and clusters for tests. */
public final class Networks {
  public static final Timing TIMING = new Timing(20, 100_000, 40_000);
  public static final long GIB = 1L << 30;

  private Networks() {}

  public static ComponentSpec createComponent(
      String name, long wcetUs, int replicas, String... inputs) {
    return new ComponentSpec(
        new ComponentDefinition(
            name,
            "probe",
            null,
            "1",
            List.of(inputs),
            List.of(),
            wcetUs,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false),
        replicas,
        List.of());
  }

  public static ComponentSpec pinComponent(ComponentSpec component, String... nodes) {
    return new ComponentSpec(component.definition(), nodes.length, List.of(nodes));
  }

  /**
   * Returns a network whose one substation, {@code sub}, takes its command from the last component.
   */
  public static Network createNetwork(ComponentSpec... components) {
    String commandFrom = components[components.length - 1].name();
    return new Network(
        TIMING, List.of(new SubstationSpec("sub", commandFrom, null)), List.of(components));
  }

  /** Returns a gateway in zone z0, and workers w0, w1, ... of 4 GiB in zones z0, z1, z2, z0, ... */
  public static Topology createTopology(int workerCount, long linkDelayUs) {
    List<Topology.Node> nodes = new ArrayList<>();
    nodes.add(new Topology.Node("gateway", NodeRole.GATEWAY, "z0", 0));
    for (int index = 0; index < workerCount; index++) {
      nodes.add(new Topology.Node("w" + index, NodeRole.WORKER, "z" + index % 3, 4 * GIB));
    }
    return new Topology(
        nodes,
        List.of(
            new Topology.Link("z0", "z1", linkDelayUs),
            new Topology.Link("z1", "z2", linkDelayUs),
            new Topology.Link("z0", "z2", linkDelayUs)));
  }
}
