package io.bumpless.protocol.api;

import java.util.List;

/**
 * One cause for which a region or a node is not healthy.
 *
 * @param region empty for a problem of a node or of the whole cluster; the latter has no subjects
 * @param subjects the first few of the {@code subjectCount} components, substations, groups or
 *     nodes
 * @param description the cause for the first subject, and the remedy if an operator must act
 * @param areas the first few of the {@code areaCount} {@link ClusterStatus.Area areas} of the
 *     subjects
 */
public record Problem(
    Kind kind,
    Severity severity,
    String region,
    List<String> subjects,
    int subjectCount,
    String description,
    List<String> areas,
    int areaCount) {

  /** Creates a problem that belongs to no area. */
  public Problem(
      Kind kind,
      Severity severity,
      String region,
      List<String> subjects,
      int subjectCount,
      String description) {
    this(kind, severity, region, subjects, subjectCount, description, List.of(), 0);
  }

  /** In ascending order. */
  public enum Severity {
    /** Cycles and redundancy are unaffected. */
    NOTICE,
    /** Redundancy is reduced, or some cycles have no command. */
    WARNING,
    /** A group or a component produces nothing. */
    CRITICAL
  }

  /** docs/runbook.md explains each kind. */
  public enum Kind {
    NO_GATEWAY_MAJORITY(Severity.CRITICAL),
    COMPONENT_FAILED(Severity.CRITICAL),
    DISPUTE(Severity.CRITICAL),
    NO_REPLICA_QUORUM(Severity.CRITICAL),
    COMMANDS_STOPPED(Severity.CRITICAL),
    INPUTS_REFUSED(Severity.CRITICAL),
    LOAD_FAILED(Severity.WARNING),
    STEPS_FAILING(Severity.WARNING),
    COMPONENT_ALARM(Severity.WARNING),
    SUBSTATION_ALARM(Severity.WARNING),
    CYCLES_MISSED(Severity.WARNING),
    SLOW_OUTPUT_LATE(Severity.WARNING),
    GATEWAY_DOWN(Severity.WARNING),
    GATEWAY_CANNOT_VOTE(Severity.WARNING),
    NODE_DOWN(Severity.WARNING),
    QUORUM_LOWERED(Severity.WARNING),
    REPLICA_DIVERGED(Severity.WARNING),
    REPLICA_MISSING(Severity.WARNING),
    SAVED_STATE_MISSING(Severity.WARNING),
    JAR_MISSING(Severity.WARNING),
    CHECKPOINT_OVERDUE(Severity.WARNING),
    GATEWAY_MISSING(Severity.WARNING),
    REPAIR_REFUSED(Severity.WARNING),
    SUBSTATION_SILENT(Severity.WARNING),
    HIGH_UTILIZATION(Severity.NOTICE),
    STEPS_OVERRUNNING(Severity.NOTICE);

    private final Severity severity;

    Kind(Severity severity) {
      this.severity = severity;
    }

    public Severity getSeverity() {
      return severity;
    }
  }

  /** Returns one line, without the stack trace that {@code description} may contain. */
  public String formatSummary() {
    return (region.isEmpty() ? "" : "region " + region + formatAreas() + ": ")
        + description.lines().findFirst().orElse("")
        + (subjectCount > 1 ? " (and " + (subjectCount - 1) + " more)" : "");
  }

  private String formatAreas() {
    return switch (areaCount) {
      case 0 -> "";
      case 1 -> ", area " + areas.getFirst();
      default -> ", " + areaCount + " areas";
    };
  }
}
