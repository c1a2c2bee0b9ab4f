package io.bumpless.model.analysis;

import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.ListDifference;
import io.bumpless.model.plan.ListDifference.Edit;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks and substations in which two modes differ, as they are in each. */
record ModeDifference(Mode oldEntries, Mode newEntries) {

  private record KeptTask(Mode.Task before, Mode.Task after) {}

  static ModeDifference compute(Mode oldMode, Mode newMode) {
    List<Edit<Mode.Task>> tasks =
        ListDifference.findEdits(oldMode.tasks(), newMode.tasks(), Mode.Task::name);
    List<Edit<SubstationSpec>> substations =
        ListDifference.findEdits(
            oldMode.substations(), newMode.substations(), SubstationSpec::name);
    return new ModeDifference(
        new Mode(
            oldMode.timing(), listSide(substations, Edit::before), listSide(tasks, Edit::before)),
        new Mode(
            newMode.timing(), listSide(substations, Edit::after), listSide(tasks, Edit::after)));
  }

  /** Returns true if the change adds step time, a replica, an edge or a time constraint. */
  boolean addsDemand() {
    return !newEntries.demandsAtMost(oldEntries);
  }

  boolean removesDemand() {
    return !oldEntries.demandsAtMost(newEntries);
  }

  /** Returns the difference that remains if the old mode already has the new hosts. */
  ModeDifference withoutMoves() {
    return new ModeDifference(oldEntries.withSchedulesOf(newEntries.indexTasks()), newEntries);
  }

  boolean changesDemand() {
    return addsDemand() || removesDemand();
  }

  /** Returns true if it adds or removes an entry, or changes an input, a command or a group. */
  boolean changesEdges() {
    List<KeptTask> kept = listKeptTasks();
    return !oldEntries.substations().equals(newEntries.substations())
        || oldEntries.tasks().size() + newEntries.tasks().size() != 2 * kept.size()
        || kept.stream().anyMatch(task -> !task.before.hasSameEdges(task.after));
  }

  /** Returns true if a task that stays gets a host or another planned finish. */
  boolean changesSchedule() {
    return listKeptTasks().stream()
        .anyMatch(
            task ->
                !task.before.hosts().containsAll(task.after.hosts())
                    || task.before.plannedFinishUs() != task.after.plannedFinishUs());
  }

  /** Returns true if a task that stays leaves a host. */
  boolean removesHosts() {
    return listKeptTasks().stream()
        .anyMatch(task -> !task.after.hosts().containsAll(task.before.hosts()));
  }

  private List<KeptTask> listKeptTasks() {
    Map<String, Mode.Task> oldTasks = oldEntries.indexTasks();
    return newEntries.tasks().stream()
        .flatMap(
            task ->
                Stream.ofNullable(oldTasks.get(task.name())).map(old -> new KeptTask(old, task)))
        .toList();
  }

  private static <T> List<T> listSide(List<Edit<T>> edits, Function<Edit<T>, @Nullable T> side) {
    return edits.stream().flatMap(edit -> Stream.ofNullable(side.apply(edit))).toList();
  }
}
