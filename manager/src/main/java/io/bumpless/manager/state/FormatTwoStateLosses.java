package io.bumpless.manager.state;

import io.bumpless.protocol.api.Administration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Migrates the lost states of a format 2 snapshot. After the first cut, only its audit record tells
 * them from other failed components.
 */
final class FormatTwoStateLosses {
  private static final String LOSS_PREFIX = "no worker has the state of ";

  /** The resolutions of format 2 that fail components, with their names and any omitted count. */
  private static final Pattern FAILURE_LINE =
      Pattern.compile(
          "(?:no worker has the state|the replicas|the steps) of (.+?)( and \\d+ more)?"
              + "(?: differ again| exhaust their workers again)?; every step .*");

  private FormatTwoStateLosses() {}

  static ClusterState.Snapshot markLosses(ClusterState.Snapshot snapshot) {
    DesiredState desired = snapshot.desired();
    Map<Integer, ComponentTrust> trusts = new TreeMap<>();
    for (DeployedComponent component : desired.deployment().components().values()) {
      if (!component.trust().failures().isEmpty()
          && (component.trust().isStateLost()
              || isLoggedAsLost(component.spec().name(), snapshot.administration()))) {
        trusts.put(component.streamId(), component.trust().withPlaceholderStates(_ -> true));
      }
    }
    return new ClusterState.Snapshot(
        desired.withDeployment(desired.version(), desired.deployment().withTrusts(trusts)),
        snapshot.changes(),
        snapshot.artifacts(),
        snapshot.heldRehearsals(),
        snapshot.administration(),
        snapshot.history(),
        snapshot.rollouts(),
        snapshot.entryParts(),
        snapshot.deletedImportIds());
  }

  /** Returns true if the last failure that names the component, or may omit it, is a loss. */
  private static boolean isLoggedAsLost(String name, Administration administration) {
    for (Administration.Action action : administration.actions().reversed()) {
      Matcher line = FAILURE_LINE.matcher(action.description());
      boolean isLoss = action.description().startsWith(LOSS_PREFIX);
      if (line.matches()
          && (List.of(line.group(1).split(", ")).contains(name)
              || (isLoss && line.group(2) != null))) {
        return isLoss;
      }
    }
    return false;
  }
}
