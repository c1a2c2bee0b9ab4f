package io.bumpless.client.substation;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Selects the configured gateways that a client asks for locations. Thousands of clients must not
 * each keep a session with every gateway, so it asks few, and none while its own gateways answer.
 */
final class SeedGateways {
  private static final int MAX_SELECTED_COUNT = 3;

  private List<String> gateways;
  private int firstIndex;
  private boolean hasAnswer;
  private List<String> selected;

  /** {@code offset} spreads the clients over {@code gateways}. */
  SeedGateways(List<String> gateways, long offset) {
    this.gateways = gateways;
    firstIndex = gateways.size() > MAX_SELECTED_COUNT ? Math.floorMod(offset, gateways.size()) : 0;
    selected = listFromFirstIndex();
  }

  List<String> getSelected() {
    return selected;
  }

  /** Takes all of {@code clusterGateways} once the cluster has removed a configured gateway. */
  void replaceRemovedGateways(List<String> clusterGateways) {
    if (!clusterGateways.isEmpty() && !Set.copyOf(clusterGateways).containsAll(gateways)) {
      gateways = clusterGateways;
    }
  }

  /** Records a reply from any gateway. */
  void recordAnswer() {
    hasAnswer = true;
  }

  /** Selects the next gateways if none has answered. Call it before each round of heartbeats. */
  void updateSelection(boolean hasUnlocatedSubstations) {
    if (!hasAnswer && gateways.size() > MAX_SELECTED_COUNT) {
      firstIndex = (firstIndex + MAX_SELECTED_COUNT) % gateways.size();
    }
    selected = hasAnswer && !hasUnlocatedSubstations ? List.of() : listFromFirstIndex();
    hasAnswer = false;
  }

  private List<String> listFromFirstIndex() {
    return IntStream.range(0, Math.min(MAX_SELECTED_COUNT, gateways.size()))
        .mapToObj(index -> gateways.get((firstIndex + index) % gateways.size()))
        .toList();
  }
}
