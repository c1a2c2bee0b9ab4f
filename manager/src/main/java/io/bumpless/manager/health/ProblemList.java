package io.bumpless.manager.health;

import io.bumpless.protocol.api.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Collects the problems of one region, and merges those of one kind so that their size is bounded.
 */
final class ProblemList {
  private static final int MAX_SUBJECT_COUNT = 8;

  private record Entry(Problem.Severity severity, String description, Set<String> subjects) {}

  private final String region;
  private final Map<Problem.Kind, Entry> entries = new EnumMap<>(Problem.Kind.class);

  ProblemList(String region) {
    this.region = region;
  }

  void addProblem(Problem.Kind kind, String subject, String description) {
    addProblem(kind, kind.getSeverity(), subject, description);
  }

  /** The first subject with the highest {@code severity} is the one that is described. */
  void addProblem(
      Problem.Kind kind, Problem.Severity severity, String subject, String description) {
    Entry known = entries.get(kind);
    if (known != null && severity.compareTo(known.severity()) <= 0) {
      known.subjects().add(subject);
      return;
    }
    Set<String> subjects = new LinkedHashSet<>(List.of(subject));
    subjects.addAll(known == null ? Set.of() : known.subjects());
    entries.put(kind, new Entry(severity, description, subjects));
  }

  /** Returns the most severe problem first. */
  List<Problem> toList() {
    List<Problem> problems = new ArrayList<>();
    entries.forEach(
        (kind, entry) ->
            problems.add(
                new Problem(
                    kind,
                    entry.severity(),
                    region,
                    entry.subjects().stream().limit(MAX_SUBJECT_COUNT).toList(),
                    entry.subjects().size(),
                    entry.description())));
    problems.sort(Comparator.comparing(Problem::severity).reversed());
    return problems;
  }
}
