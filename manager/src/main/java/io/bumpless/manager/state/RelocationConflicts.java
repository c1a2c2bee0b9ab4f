package io.bumpless.manager.state;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which relocations may start beside the changes in progress. A relocation only renames a worker,
 * so it commutes with every change that adds no replica there, and removes none.
 */
public final class RelocationConflicts {
  private RelocationConflicts() {}

  /** Returns the workers that a transition places replicas on, or moves replicas from. */
  public static Set<String> findReservedWorkers(DesiredState desired) {
    Set<String> workers = new HashSet<>();
    for (Transition transition : desired.transitions()) {
      for (Transition.Edit edit : transition.edits()) {
        DeployedComponent running = desired.deployment().components().get(edit.streamId());
        workers.addAll(edit.targets());
        if (running != null && !edit.targets().isEmpty()) {
          workers.addAll(running.hosting().hosts());
        }
      }
    }
    return workers;
  }

  /** Returns false if an entry since the planning of {@code entry} conflicts with it. */
  static boolean isApplicable(LogEntry.Relocate entry, DesiredState desired) {
    return desired.deployment().hasHostings(entry.replacedHostings())
        && entry.relocations().stream()
            .flatMap(relocation -> Stream.of(relocation.worker(), relocation.spare()))
            .noneMatch(findReservedWorkers(desired)::contains);
  }
}
