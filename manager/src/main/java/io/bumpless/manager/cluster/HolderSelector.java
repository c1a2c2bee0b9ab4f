package io.bumpless.manager.cluster;

import io.bumpless.manager.state.SavedStates;
import io.bumpless.model.Topology;
import io.bumpless.protocol.SavedStateId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the workers that store a saved state: two that are up, in different zones if possible.
 */
public record HolderSelector(
    Topology topology, Observation observation, Collection<String> drainedNodes) {
  /**
   * Adds holders to {@code snapshot} until two are up. The parts of an import get the same ones.
   */
  public SavedStates.Snapshot addHolders(SavedStates.Snapshot snapshot) {
    SavedStateId id = snapshot.id();
    return snapshot.withHolders(
        addHolders(snapshot.holders(), id.isRestorePoint() ? id.streamId() : id.tick()));
  }

  /** Returns {@code holders} and those that they lack. {@code rotation} spreads the choice. */
  public List<String> addHolders(List<String> holders, long rotation) {
    if (holders.stream().filter(this::isUsable).count() >= Layout.COPY_COUNT) {
      return holders;
    }
    List<Topology.Node> chosen = new ArrayList<>();
    List<Topology.Node> candidates = new ArrayList<>();
    for (Topology.Node node : topology.nodes()) {
      if (isUsable(node.name())) {
        (holders.contains(node.name()) ? chosen : candidates).add(node);
      }
    }
    Collections.rotate(candidates, Long.hashCode(rotation));
    while (chosen.size() < Layout.COPY_COUNT && !candidates.isEmpty()) {
      candidates.sort(
          Comparator.comparing(
              node -> chosen.stream().anyMatch(other -> other.zone().equals(node.zone()))));
      chosen.add(candidates.removeFirst());
    }
    Set<String> extended = new LinkedHashSet<>(holders);
    chosen.forEach(node -> extended.add(node.name()));
    // A copy on a drained worker is better than no second copy.
    for (String worker : observation.workers().keySet()) {
      if (!extended.isEmpty()
          && extended.stream().filter(observation::isUp).count() < Layout.COPY_COUNT) {
        extended.add(worker);
      }
    }
    return List.copyOf(extended);
  }

  private boolean isUsable(String worker) {
    return observation.workers().containsKey(worker) && !drainedNodes.contains(worker);
  }
}
