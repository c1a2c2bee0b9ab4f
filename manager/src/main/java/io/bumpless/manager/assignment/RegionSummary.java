package io.bumpless.manager.assignment;

import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Region;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.protocol.WorkerAssignment;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * What the entries of a region's components depend on, beyond each component and its neighbors.
 *
 * @param comparedTick a disputed tick whose history hashes the managers need, or 0
 * @param latestEpoch the highest epoch that a revision names, but for provisional ones
 */
record RegionSummary(
    Region region, boolean isPipelined, long cutTick, long comparedTick, long latestEpoch) {

  static RegionSummary create(Region region, boolean isPipelined) {
    long comparedTick = 0;
    long latestEpoch = 0;
    for (GroupPlan group : region.groups()) {
      latestEpoch =
          Math.max(
              latestEpoch,
              findLatestEpoch(group.revisions(), revision -> revision.epoch().number()));
    }
    for (DeployedComponent component : region.components()) {
      latestEpoch =
          Math.max(
              latestEpoch,
              findLatestEpoch(component.revisions(), WorkerAssignment.Revision::epoch));
      if (comparedTick == 0 && component.trust().dispute() instanceof Dispute.Comparing dispute) {
        comparedTick = dispute.tick();
      }
    }
    return new RegionSummary(region, isPipelined, region.getCutTick(), comparedTick, latestEpoch);
  }

  private static <T> long findLatestEpoch(List<T> revisions, ToLongFunction<T> getEpoch) {
    for (int index = revisions.size() - 1; index >= 0; index--) {
      long epoch = getEpoch.applyAsLong(revisions.get(index));
      if (!Epoch.isProvisional(epoch)) {
        return epoch;
      }
    }
    return 0;
  }
}
