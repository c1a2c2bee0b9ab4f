package io.bumpless.manager.health;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides whether the managers can do without one of them. See {@link ClusterHealth}. */
record ManagerMajority(
    List<String> managers, List<String> activeManagers, Map<String, List<String>> brokenLinks) {
  /** One of the remaining managers must reach a majority, or none is elected. */
  Optional<String> findStopRefusal(String node) {
    List<String> remaining =
        activeManagers.stream().filter(manager -> !manager.equals(node)).toList();
    boolean hasCandidate =
        remaining.stream()
            .anyMatch(
                candidate ->
                    remaining.stream().filter(voter -> areLinked(candidate, voter)).count()
                        > managers.size() / 2);
    if (hasCandidate || !managers.contains(node)) {
      return Optional.empty();
    }
    return Optional.of(
        "the managers would lose their majority"
            + (remaining.size() > managers.size() / 2
                ? ": " + String.join(", ", remaining) + " cannot reach each other"
                : ""));
  }

  /** Either may have the more recent log, and then has to request the other's vote. */
  private boolean areLinked(String first, String second) {
    return !brokenLinks.getOrDefault(first, List.of()).contains(second)
        && !brokenLinks.getOrDefault(second, List.of()).contains(first);
  }
}
