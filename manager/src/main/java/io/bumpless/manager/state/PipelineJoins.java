package io.bumpless.manager.state;

import io.bumpless.manager.dispute.Dispute;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps a worker that joins a second pipeline from voting twice. Its first pipeline has trusted its
 * frames alone, so a wrong value of that worker would be in both votes.
 */
final class PipelineJoins {
  private PipelineJoins() {}

  /**
   * Returns the hostings of {@code after} whose new hosts must stay {@link
   * Hosting#hasUnconfirmedHosts unconfirmed}, by stream.
   *
   * @param similar the regions of any deployment. One with the same edges saves time
   */
  static Map<Integer, Hosting> findUnconfirmedHostings(
      Deployment before, Deployment after, RegionMap similar) {
    List<DeployedComponent> extended =
        Arrays.stream(IdMap.findChangedIds(before.components(), after.components()))
            .mapToObj(streamId -> before.components().get(streamId))
            .filter(Objects::nonNull)
            .filter(
                old ->
                    !old.hosting().hosts().containsAll(getHosting(after, old).hosts())
                        && getHosting(after, old).voters().isEmpty()
                        && getHosting(after, old).getHostQuorum() > 1
                        && !isRecomputedWithoutPipelines(old))
            .toList();
    if (extended.isEmpty()) {
      return Map.of();
    }
    Set<Integer> pipelinedAfter = findPipelinedStreamIds(after, extended, similar);
    List<DeployedComponent> unknown =
        extended.stream()
            .filter(old -> !pipelinedAfter.contains(old.streamId()) && !old.trust().wasPipelined())
            .toList();
    Set<Integer> pipelinedBefore = findPipelinedStreamIds(before, unknown, similar);
    Map<Integer, Hosting> hostings = new HashMap<>();
    for (DeployedComponent old : extended) {
      if (!pipelinedAfter.contains(old.streamId())
          && (old.trust().wasPipelined() || pipelinedBefore.contains(old.streamId()))) {
        hostings.put(
            old.streamId(), getHosting(after, old).withConfirmedHosts(old.hosting().hosts()));
      }
    }
    return hostings;
  }

  /** A recomputation without pipelines discards every vote that trusted one worker alone. */
  static DeployedComponent confirmIfRecomputed(DeployedComponent component) {
    return component.hosting().hasUnconfirmedHosts() && isRecomputedWithoutPipelines(component)
        ? component.withHosting(component.hosting().withVoters(List.of()))
        : component;
  }

  private static Hosting getHosting(Deployment deployment, DeployedComponent component) {
    return deployment.getComponent(component.streamId()).hosting();
  }

  private static boolean isRecomputedWithoutPipelines(DeployedComponent component) {
    return component.trust().dispute() instanceof Dispute.Recomputing;
  }

  /** Returns the streams of those of {@code components} whose region is pipelined. */
  private static Set<Integer> findPipelinedStreamIds(
      Deployment deployment, List<DeployedComponent> components, RegionMap similar) {
    if (components.isEmpty()) {
      return Set.of();
    }
    RegionMap regions = similar.updateTo(deployment);
    Map<Integer, Boolean> isPipelinedByRegion = new HashMap<>();
    return components.stream()
        .map(DeployedComponent::streamId)
        .filter(
            streamId -> {
              Region region = regions.getRegion(streamId);
              return isPipelinedByRegion.computeIfAbsent(region.getId(), _ -> region.isPipelined());
            })
        .collect(Collectors.toSet());
  }
}
