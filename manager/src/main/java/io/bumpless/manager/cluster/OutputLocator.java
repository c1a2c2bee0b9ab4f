package io.bumpless.manager.cluster;

import io.bumpless.manager.dispute.Dispute;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.manager.state.Deployment;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.StreamRoute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells gateways where the components run to which their clients subscribe. They ask on demand,
 * because assignments with the routes of all components would make each change and move costlier.
 */
public final class OutputLocator {
  private final Map<String, Integer> streamIdsByName = new HashMap<>();
  private long indexedEpoch;

  /**
   * A route has the new hosts of a move early, because the old ones stop soon after it is applied.
   */
  public GatewayCommand.OutputLocations locateOutputs(Layout layout, List<String> names) {
    Deployment deployment = layout.getDesired().deployment();
    List<GatewayCommand.OutputLocation> locations = new ArrayList<>();
    List<String> unknownNames = new ArrayList<>();
    for (String name : names) {
      DeployedComponent component = findComponent(deployment, name);
      if (component == null) {
        unknownNames.add(name);
      } else {
        locations.add(
            new GatewayCommand.OutputLocation(
                name,
                component.profile().outputType(),
                createRoute(layout.getOverlap().getComponent(component.streamId()))));
      }
    }
    return new GatewayCommand.OutputLocations(
        deployment.network().timing(), locations, unknownNames);
  }

  /** Only a name that is not indexed makes a change cost a pass over all components. */
  private @Nullable DeployedComponent findComponent(Deployment deployment, String name) {
    Integer streamId = streamIdsByName.get(name);
    DeployedComponent component = streamId == null ? null : deployment.components().get(streamId);
    if (component != null && !component.isRemoved()) {
      return component;
    }
    if (indexedEpoch == deployment.getEpoch().number()) {
      return null;
    }
    indexedEpoch = deployment.getEpoch().number();
    streamIdsByName.clear();
    for (DeployedComponent running : deployment.listRunningComponents()) {
      streamIdsByName.put(running.spec().name(), running.streamId());
    }
    return findComponent(deployment, name);
  }

  private static StreamRoute createRoute(DeployedComponent component) {
    StreamRoute route = component.hosting().createRoute(false, component.trust().generation());
    boolean isFenced = component.trust().dispute() instanceof Dispute.Fenced;
    return (isFenced ? route.withoutPublishers() : route)
        .withStreamIds(List.of(component.streamId()));
  }
}
