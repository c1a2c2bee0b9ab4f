package io.bumpless.manager.health;

import io.bumpless.protocol.api.Problem;
import java.util.List;
import java.util.Optional;

/** The health of a region's applied groups and components. */
public record RegionHealth(
    String name,
    long cutTick,
    boolean isCutOverdue,
    boolean isPipelined,
    List<GroupHealth> groups,
    List<ComponentHealth> components) {

  /** Returns the most severe problem first. */
  public List<Problem> listProblems() {
    ProblemList problems = new ProblemList(name);
    groups.forEach(group -> group.collectProblems(problems));
    components.forEach(component -> component.collectProblems(problems));
    if (isCutOverdue) {
      problems.addProblem(
          Problem.Kind.CHECKPOINT_OVERDUE,
          name,
          "no checkpoint has completed after tick " + cutTick);
    }
    return problems.toList();
  }

  public int countDegraded() {
    return (int)
        (groups.stream().filter(GroupHealth::isDegraded).count()
            + components.stream().filter(ComponentHealth::isDegraded).count());
  }

  public int countUnavailable() {
    return (int)
        (groups.stream().filter(GroupHealth::isUnavailable).count()
            + components.stream().filter(ComponentHealth::isUnavailable).count());
  }

  public long getLatencyUs() {
    return groups.stream().mapToLong(GroupHealth::getLatencyUs).max().orElse(0);
  }

  /**
   * A fragment turns to the other pipelines only after a timeout, which can make cycles late. So a
   * quorum of pipelines must be complete without {@code node}.
   */
  Optional<String> findPipelineRefusal(String node) {
    if (!isPipelined
        || components.stream()
            .noneMatch(health -> health.component().hosting().hosts().contains(node))) {
      return Optional.empty();
    }
    long completeMask =
        components.stream()
            .mapToLong(health -> health.getRecoveredVoteMask(node))
            .reduce(-1, (first, second) -> first & second);
    return components.stream()
            .allMatch(
                health -> health.component().hosting().createRoute(true, 0).isQuorum(completeMask))
        ? Optional.empty()
        : Optional.of(
            "region "
                + name
                + " needs a quorum of pipelines whose replicas have all recovered on other workers");
  }
}
