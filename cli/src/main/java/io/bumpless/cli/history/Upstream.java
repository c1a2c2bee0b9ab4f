package io.bumpless.cli.history;

import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.NetworkHistory.ComponentVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What one command depends on within its tick.
 *
 * @param components each before its inputs, from the one that computes the command
 * @param substations those whose inputs the components read
 * @param groups the input groups of the region
 */
record Upstream(
    List<ComponentVersion> components,
    SortedSet<String> substations,
    List<NetworkHistory.GroupVersion> groups,
    Set<String> heldNames) {

  /** Returns nothing if {@code history} does not have the substation at that tick. */
  static Optional<Upstream> findUpstream(NetworkHistory history, String substation, long tick) {
    NetworkHistory running = history.selectTicks(tick, tick);
    return tick < history.firstTick()
        ? Optional.empty()
        : running.toNetwork().substations().stream()
            .filter(spec -> spec.name().equals(substation))
            .findFirst()
            .map(
                spec ->
                    traceInputs(ReplayStart.selectRegion(running, substation), spec.commandFrom()));
  }

  private static Upstream traceInputs(NetworkHistory region, String commandFrom) {
    Map<String, ComponentVersion> versionsByName = new HashMap<>();
    region
        .components()
        .forEach(version -> versionsByName.put(version.definition().name(), version));
    Upstream upstream =
        new Upstream(new ArrayList<>(), new TreeSet<>(), region.groups(), region.findHeldNames());
    Set<String> visited = new HashSet<>(List.of(commandFrom));
    Queue<String> queue = new ArrayDeque<>(visited);
    for (String name = queue.poll(); name != null; name = queue.poll()) {
      ComponentVersion version = versionsByName.get(name);
      if (version == null) {
        upstream.substations.add(name);
      } else {
        upstream.components.add(version);
        version.definition().inputs().stream().filter(visited::add).forEach(queue::add);
      }
    }
    return upstream;
  }
}
