package io.bumpless.manager.planning;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.plan.NetworkGraph;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The components that a change rehearses: the edited ones, and those downstream. Of the unedited
 * slow ones, which no cycle reads, it takes only the shortest few.
 *
 * @param slowDurationUs the time that the slow ones may need
 */
record RehearsalSelection(List<String> names, long slowDurationUs) {
  /** The sum of {@code wcet_us} over the unedited slow components. */
  private static final long MAX_CHECKED_US = 500_000;

  /** A rehearsal runs a long step about five times, and shares its core with the live one. */
  private static final int MAX_RUN_COUNT = 16;

  static RehearsalSelection select(NetworkGraph graph, Set<String> editedNames) {
    Set<String> names = graph.findDownstream(editedNames);
    List<ComponentSpec> slowComponents =
        names.stream()
            .map(name -> requireNonNull(graph.findComponent(name)))
            .filter(ComponentSpec::hasLongPeriod)
            .sorted(Comparator.comparingLong(spec -> spec.definition().wcetUs()))
            .toList();
    long editedUs = 0;
    long checkedUs = 0;
    for (ComponentSpec spec : slowComponents) {
      long wcetUs = spec.definition().wcetUs();
      if (editedNames.contains(spec.name())) {
        editedUs += wcetUs;
      } else if (checkedUs + wcetUs <= MAX_CHECKED_US) {
        checkedUs += wcetUs;
      } else {
        names.remove(spec.name());
      }
    }
    return new RehearsalSelection(List.copyOf(names), MAX_RUN_COUNT * (editedUs + checkedUs));
  }
}
