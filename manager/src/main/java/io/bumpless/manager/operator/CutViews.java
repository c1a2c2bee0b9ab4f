package io.bumpless.manager.operator;

import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.api.NetworkCut;
import java.util.ArrayList;
import java.util.List;

/** Describes the cuts of the running network to a backup. */
final class CutViews {
  private CutViews() {}

  static NetworkCut describeCut(Deployment deployment) {
    List<NetworkCut.RegionCut> cuts = new ArrayList<>();
    List<String> pendingRegions = new ArrayList<>();
    for (Region region : Region.findAll(deployment)) {
      long tick = region.getCutTick();
      List<NetworkCut.Snapshot> snapshots = new ArrayList<>();
      for (DeployedComponent component : region.components()) {
        // A cut retires every revision but the one that wrote its snapshot, and later ones.
        Integer digest = component.trust().cutDigest();
        if (digest != null && component.cutTick() == tick && component.revisions().size() == 1) {
          snapshots.add(
              new NetworkCut.Snapshot(
                  component.spec().name(),
                  component.streamId(),
                  digest,
                  deployment.isFailedAt(component, tick)));
        }
      }
      if (snapshots.size() == region.components().size()) {
        cuts.add(new NetworkCut.RegionCut(region.getName(), tick, snapshots));
      } else {
        pendingRegions.add(region.getName());
      }
    }
    return new NetworkCut(
        deployment.getEpoch().number(), deployment.network(), cuts, pendingRegions);
  }
}
