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
            .map(candidate -> brokenLinks.getOrDefault(candidate, List.of()))
            .anyMatch(
                unreachable ->
                    remaining.stream().filter(voter -> !unreachable.contains(voter)).count()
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
}
