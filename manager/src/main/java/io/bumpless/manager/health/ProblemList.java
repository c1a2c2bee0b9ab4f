package io.bumpless.manager.health;

import io.bumpless.model.plan.AreaMap;
import io.bumpless.protocol.api.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Collects the problems of one region, and merges those of one kind so that their size is bounded.
 */
final class ProblemList {
  private static final int MAX_SUBJECT_COUNT = 8;

  private record Entry(
      Problem.Severity severity, String description, Set<String> subjects, Set<String> areas) {}

  private final String region;
  private final Map<Problem.Kind, Entry> entries = new EnumMap<>(Problem.Kind.class);

  private final Map<String, Map<Problem.Kind, Problem.Severity>> severitiesByArea = new HashMap<>();
  private String area = AreaMap.SHARED;

  ProblemList(String region) {
    this.region = region;
  }

  /** Names the area of the problems that are added next. */
  void setArea(String newArea) {
    area = newArea;
  }

  Map<String, Map<Problem.Kind, Problem.Severity>> getSeveritiesByArea() {
    return severitiesByArea;
  }

  void addProblem(Problem.Kind kind, String subject, String description) {
    addProblem(kind, kind.getSeverity(), subject, description);
  }

  /** The first subject with the highest {@code severity} is the one that is described. */
  void addProblem(
      Problem.Kind kind, Problem.Severity severity, String subject, String description) {
    severitiesByArea
        .computeIfAbsent(area, _ -> new EnumMap<>(Problem.Kind.class))
        .merge(kind, severity, BinaryOperator.maxBy(Comparator.naturalOrder()));
    Entry known = entries.get(kind);
    if (known != null && severity.compareTo(known.severity()) <= 0) {
      known.subjects().add(subject);
      known.areas().add(area);
      return;
    }
    Entry entry =
        new Entry(
            severity,
            description,
            new LinkedHashSet<>(List.of(subject)),
            new LinkedHashSet<>(List.of(area)));
    if (known != null) {
      entry.subjects().addAll(known.subjects());
      entry.areas().addAll(known.areas());
    }
    entries.put(kind, entry);
  }

  /** Returns the most severe problem first. */
  List<Problem> toList() {
    List<Problem> problems = new ArrayList<>();
    entries.forEach(
        (kind, entry) -> {
          List<String> areas =
              entry.areas().stream().filter(each -> !each.equals(AreaMap.SHARED)).toList();
          problems.add(
              new Problem(
                  kind,
                  entry.severity(),
                  region,
                  entry.subjects().stream().limit(MAX_SUBJECT_COUNT).toList(),
                  entry.subjects().size(),
                  entry.description(),
                  areas.stream().limit(MAX_SUBJECT_COUNT).toList(),
                  areas.size()));
        });
    problems.sort(Comparator.comparing(Problem::severity).reversed());
    return problems;
  }
}
