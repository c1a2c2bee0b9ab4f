package io.bumpless.stream;

import io.bumpless.protocol.StreamRoute;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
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

  /** Returns the streams that have another route, or none, in one of the two indexes. */
  public IntHashSet findChangedStreams(RouteIndex previous) {
    IntHashSet streamIds = new IntHashSet();
    if (!equals(previous)) {
      // Thousands of streams share a few routes, so each pair is compared once.
      IdentityHashMap<StreamRoute, StreamRoute> equalRoutes = new IdentityHashMap<>();
      routesByStream.forEachInt(
          (streamId, route) -> {
            StreamRoute old = previous.findRoute(streamId);
            if (Objects.equals(equalRoutes.getOrDefault(route, route), old)) {
              equalRoutes.put(route, old);
            } else {
              streamIds.add(streamId);
            }
          });
      previous.routesByStream.forEachInt(
          (streamId, _) -> {
            if (!routesByStream.containsKey(streamId)) {
              streamIds.add(streamId);
            }
          });
    }
    return streamIds;
  }

  @Nullable StreamRoute findRoute(int streamId) {
    return routesByStream.get(streamId);
  }
}
