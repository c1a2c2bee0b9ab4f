package io.bumpless.rig.cluster;

import io.bumpless.rig.scenario.FaultEffect;
import java.util.Map;
import java.util.Set;

/** A cluster that runs by itself. The rig cannot observe its processes or inject faults. */
public record AttachedCluster(ClusterAccess access) implements TargetCluster {
  @Override
  public ClusterAccess getAccess() {
    return access;
  }

  @Override
  public Map<String, LocalNode> getLocalNodes() {
    return Map.of();
  }

  @Override
  public Runnable applyLinkEffect(FaultEffect.LinkEffect effect, Set<String> nodes) {
    throw new UnsupportedOperationException("the traffic of an attached cluster is not relayed");
  }
}
