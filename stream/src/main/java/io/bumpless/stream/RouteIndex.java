package io.bumpless.stream;

import io.bumpless.protocol.StreamRoute;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The routes of an assignment by stream. It is immutable, so it can be built off the event loop.
 */
public final class RouteIndex {
  /** Returns the same index for successive assignments that share their routes. */
  public static final class Cache {
    private List<StreamRoute> routes = List.of();
    private RouteIndex index = new RouteIndex(routes);

    public RouteIndex getIndex(List<StreamRoute> newRoutes) {
      if (!Objects.equals(routes, newRoutes)) {
        routes = newRoutes;
        index = new RouteIndex(routes);
      }
      return index;
    }
  }

  private final Int2ObjectHashMap<StreamRoute> routesByStream = new Int2ObjectHashMap<>();

  public RouteIndex(List<StreamRoute> routes) {
    for (StreamRoute route : routes) {
      // Without its list of streams, a route stays equal while other streams join or leave it.
      StreamRoute shared = route.withStreamIds(List.of());
      route.streamIds().forEach(streamId -> routesByStream.put(streamId, shared));
    }
  }

  /** Returns true if {@code streamId} has equal routes, or none, in both indexes. */
  public boolean hasSameRoute(RouteIndex other, int streamId) {
    return equals(other) || Objects.equals(findRoute(streamId), other.findRoute(streamId));
  }

  @Nullable StreamRoute findRoute(int streamId) {
    return routesByStream.get(streamId);
  }
}
