package io.bumpless.model.analysis;

import io.bumpless.model.SubstationSpec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The tasks and substations in which two modes differ, as they are in each. */
record ModeDifference(Mode oldEntries, Mode newEntries) {

  static ModeDifference compute(Mode oldMode, Mode newMode) {
    Map<String, Mode.Task> oldTasks = oldMode.indexTasks();
    List<Mode.Task> newTasks = new ArrayList<>();
    for (Mode.Task task : newMode.tasks()) {
      if (!oldTasks.remove(task.name(), task)) {
        newTasks.add(task);
      }
    }
    Set<SubstationSpec> oldSubstations = new HashSet<>(oldMode.substations());
    List<SubstationSpec> newSubstations = new ArrayList<>();
    for (SubstationSpec substation : newMode.substations()) {
      if (!oldSubstations.remove(substation)) {
        newSubstations.add(substation);
      }
    }
    return new ModeDifference(
        new Mode(oldMode.timing(), List.copyOf(oldSubstations), List.copyOf(oldTasks.values())),
        new Mode(newMode.timing(), newSubstations, newTasks));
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
}
