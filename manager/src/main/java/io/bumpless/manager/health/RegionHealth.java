package io.bumpless.manager.health;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.model.plan.AreaMap;
import io.bumpless.model.plan.TopologicalOrder;
import io.bumpless.protocol.GatewayAssignment.SubstationPlan;
import io.bumpless.protocol.api.Problem;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The health of a region's applied groups and components. */
public record RegionHealth(
    String name,
    long cutTick,
    boolean isCutOverdue,
    boolean isPipelined,
    List<GroupHealth> groups,
    List<ComponentHealth> components) {

  /**
   * What is wrong with a region.
   *
   * @param problems the most severe first
   * @param severitiesByArea the kinds of problem in each area that has any
   */
  public record Assessment(
      List<Problem> problems,
      Map<String, Map<Problem.Kind, Problem.Severity>> severitiesByArea,
      int degradedCount,
      int unavailableCount) {}

  /** Returns the most severe problem first. */
  public List<Problem> listProblems() {
    return assessProblems().problems();
  }

  /** Evaluates each group and component once. */
  public Assessment assessProblems() {
    List<ComponentHealth> reported =
        components.stream().filter(component -> !component.hasNothingToReport()).toList();
    boolean hasAreas = !listAreas().isEmpty();
    AreaMap<Integer> areas = hasAreas && !reported.isEmpty() ? mapAreas() : null;
    ProblemList problems = new ProblemList(name);
    for (GroupHealth group : groups) {
      problems.setArea(hasAreas ? group.getName() : AreaMap.SHARED);
      group.collectProblems(problems);
    }
    for (ComponentHealth component : reported) {
      problems.setArea(
          areas == null ? AreaMap.SHARED : areas.findArea(component.component().streamId()));
      component.collectProblems(problems);
    }
    if (isCutOverdue) {
      problems.setArea(AreaMap.SHARED);
      problems.addProblem(
          Problem.Kind.CHECKPOINT_OVERDUE,
          name,
          "no checkpoint has completed after tick " + cutTick);
    }
    return new Assessment(
        problems.toList(),
        problems.getSeveritiesByArea(),
        (int)
            (groups.stream().filter(GroupHealth::isDegraded).count()
                + reported.stream().filter(ComponentHealth::isDegraded).count()),
        (int)
            (groups.stream().filter(GroupHealth::isUnavailable).count()
                + reported.stream().filter(ComponentHealth::isUnavailable).count()));
  }

  private AreaMap<Integer> mapAreas() {
    AreaMap<Integer> areas = new AreaMap<>();
    for (GroupHealth group : groups) {
      for (SubstationPlan substation : group.getSubstations()) {
        areas.addSubstation(
            substation.inputStreamId(), substation.commandStreamId(), group.getName());
      }
    }
    areas.addComponents(
        TopologicalOrder.sort(
            components.stream().map(ComponentHealth::component).toList(),
            component -> component.spec().name(),
            component -> component.spec().definition().inputs()),
        DeployedComponent::streamId,
        component -> component.revisions().getLast().inputStreamIds());
    return areas;
  }

  /** Returns the groups that are areas of the region. There are none unless it has several. */
  public List<GroupHealth> listAreas() {
    List<GroupHealth> running =
        groups.stream().filter(group -> !group.getSubstations().isEmpty()).toList();
    return running.size() > 1 ? running : List.of();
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
