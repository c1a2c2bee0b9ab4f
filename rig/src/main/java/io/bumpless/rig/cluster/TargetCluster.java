package io.bumpless.rig.cluster;

import static java.util.Objects.requireNonNull;

import io.bumpless.rig.scenario.FaultEffect;
import java.util.Map;
import java.util.Set;

/** The cluster on which a scenario runs. */
public interface TargetCluster {
  /** Returns the addresses and credentials with which the rig's clients connect. */
  ClusterAccess getAccess();

  /** Returns the nodes that the rig has started, by name. */
  Map<String, LocalNode> getLocalNodes();

  /**
   * Applies {@code effect} to the traffic of {@code nodes}, and returns the action that undoes it.
   */
  Runnable applyLinkEffect(FaultEffect.LinkEffect effect, Set<String> nodes);

  default LocalNode getNode(String name) {
    return requireNonNull(getLocalNodes().get(name), name);
  }
}
