package io.bumpless.manager.health;

import io.bumpless.manager.artifact.ArtifactCoordinator;
import java.util.List;
import java.util.Optional;

/** Which managers have every JAR of the log, and which are known to lack one. */
public record ArtifactHealth(List<String> completeManagers, List<String> copyingManagers) {
  static ArtifactHealth capture(ArtifactCoordinator coordinator) {
    return new ArtifactHealth(
        coordinator.listCompleteManagers(), coordinator.listCopyingManagers());
  }

  Optional<String> findStopRefusal(List<String> managers, String node) {
    List<String> others = managers.stream().filter(manager -> !manager.equals(node)).toList();
    List<String> incomplete =
        others.stream().filter(manager -> !completeManagers.contains(manager)).toList();
    return managers.contains(node)
            && others.size() - incomplete.size() <= managers.size() / 2
            && !incomplete.isEmpty()
        ? Optional.of(
            "no majority of managers would have every JAR, because of "
                + String.join(", ", incomplete))
        : Optional.empty();
  }
}
