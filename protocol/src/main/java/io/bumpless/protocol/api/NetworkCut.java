package io.bumpless.protocol.api;

import io.bumpless.model.Network;
import java.util.List;

/**
 * The network that runs in {@code epoch}, and the last complete cut of each of its regions.
 *
 * @param pendingRegions the regions without a cut since their last change
 */
public record NetworkCut(
    long epoch, Network network, List<RegionCut> regions, List<String> pendingRegions) {
  /** The snapshots of all components of a region after {@code tick}. */
  public record RegionCut(String name, long tick, List<Snapshot> snapshots) {}

  /**
   * A component's snapshot, with the digest on which its replicas agreed.
   *
   * @param isFailed true if a resolution has failed the component, whose true state may be lost
   */
  public record Snapshot(String component, int streamId, int digest, boolean isFailed) {}
}
