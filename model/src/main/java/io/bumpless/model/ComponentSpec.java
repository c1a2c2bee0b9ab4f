package io.bumpless.model;

import java.util.List;

/**
 * A component of a network, with the placement that the operator asks for.
 *
 * @param nodes one worker per replica; empty for automatic placement
 */
public record ComponentSpec(ComponentDefinition definition, int replicas, List<String> nodes) {
  public String name() {
    return definition.name();
  }

  public boolean hasLongPeriod() {
    return definition.rate().hasLongPeriod();
  }

  /** Returns its time on the event loop, on which a slow component only passes the ticks. */
  public long computeLoopUs() {
    return hasLongPeriod() ? 1 : definition.wcetUs();
  }

  ComponentSpec withCurrentSemantics() {
    return new ComponentSpec(
        definition.withSemanticsVersion(SemanticsVersion.CURRENT), replicas, nodes);
  }

  /** Returns true if both have the same inputs and delayed inputs. */
  public boolean hasSameInputs(ComponentSpec other) {
    return definition.inputs().equals(other.definition.inputs())
        && definition.delayedInputs().equals(other.definition.delayedInputs());
  }

  public boolean hasSamePlacement(ComponentSpec other) {
    return replicas == other.replicas && nodes.equals(other.nodes);
  }
}
