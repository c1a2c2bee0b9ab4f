package io.bumpless.model.placement;

import io.bumpless.model.analysis.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plans repair, draining and rebalancing, within the {@link MoveAdmission}. */
public final class Repair {

  /**
   * Everything that a repair depends on.
   *
   * @param pendingMode the network once the changes in progress are applied; null without any
   * @param misplacedNames the components whose hosts should change
   * @param allowsRebalancing whether replicas may move only to even out the load
   */
  public record Request(
      Placement placement,
      Mode mode,
      @Nullable Mode pendingMode,
      Set<String> misplacedNames,
      boolean allowsRebalancing) {}

  /**
   * The admitted moves.
   *
   * @param tasksByName each component that gets other hosts or another planned finish
   * @param refusals one reason for each region that keeps misplaced components
   */
  public record Result(Map<String, Mode.Task> tasksByName, List<String> refusals) {}

  private final Request request;
  private final MoveAdmission admission;
  private final List<String> refusals = new ArrayList<>();
  private Mode admittedMode;

  private Repair(Request request) {
    this.request = request;
    admission =
        new MoveAdmission(request.placement().topology(), request.mode(), request.pendingMode());
    admittedMode = request.mode();
  }

  public static Result planMoves(Request request) {
    Repair repair = new Repair(request);
    if (!request.misplacedNames().isEmpty()) {
      repair.repairRegions(
          request.mode().splitIntoRegions().stream()
              .map(
                  region ->
                      region.stream()
                          .map(Mode.Task::name)
                          .filter(request.misplacedNames()::contains)
                          .toList())
              .filter(names -> !names.isEmpty())
              .toList());
    }
    if (request.allowsRebalancing() && repair.admittedMode.equals(request.mode())) {
      var _ = repair.admitMode(repair.improvePlacement());
    }
    return new Result(
        repair.admission.findMoves(repair.admittedMode), List.copyOf(repair.refusals));
  }

  /**
   * Plans the regions that a release before log format 4 has placed, or else evens out the load.
   */
  private Mode improvePlacement() {
    Set<String> unplannedNames =
        admittedMode.tasks().stream()
            .filter(task -> task.plannedFinishUs() == 0)
            .map(Mode.Task::name)
            .collect(Collectors.toSet());
    return unplannedNames.isEmpty()
        ? request.placement().rebalanceWorkers(admittedMode)
        : request.placement().planFinishes(admittedMode, unplannedNames);
  }

  /** Bisects the regions, so that those that fit do not wait for those that do not. */
  private void repairRegions(List<List<String>> namesByRegion) {
    Set<String> names = namesByRegion.stream().flatMap(List::stream).collect(Collectors.toSet());
    Mode placed = request.placement().placeTasks(admittedMode, names);
    if (placed.equals(admittedMode)) {
      namesByRegion.forEach(
          region -> addRefusal(region, "no other suitable worker is up and undrained"));
      return;
    }
    Optional<String> refusal = admitMode(placed);
    if (refusal.isEmpty()) {
      return;
    }
    int middleIndex = namesByRegion.size() / 2;
    if (middleIndex > 0) {
      repairRegions(namesByRegion.subList(0, middleIndex));
      repairRegions(namesByRegion.subList(middleIndex, namesByRegion.size()));
      return;
    }
    Mode rescheduled = request.placement().rescheduleTasks(placed, names, Long.MAX_VALUE);
    if (rescheduled.equals(admittedMode) || admitMode(rescheduled).isPresent()) {
      addRefusal(namesByRegion.getFirst(), refusal.get());
    }
  }

  private void addRefusal(List<String> names, String reason) {
    refusals.add(
        "the replicas of %s%s cannot move: %s"
            .formatted(
                names.getFirst(),
                names.size() > 1 ? " and " + (names.size() - 1) + " more in its region" : "",
                reason));
  }

  /** Adopts {@code candidate}, or returns the reason against it. */
  private Optional<String> admitMode(Mode candidate) {
    Optional<String> refusal = admission.findRefusal(candidate);
    if (refusal.isEmpty()) {
      admittedMode = candidate;
    }
    return refusal;
  }
}
