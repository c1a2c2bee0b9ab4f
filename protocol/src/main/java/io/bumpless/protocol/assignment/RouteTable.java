package io.bumpless.protocol.assignment;

import io.bumpless.protocol.StreamRoute;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The route of each stream. */
public final class RouteTable {
  private final NavigableMap<Integer, StreamRoute> routesByStream = new TreeMap<>();
  private @Nullable List<StreamRoute> allRoutes;

  public void addStream(int streamId, StreamRoute route) {
    routesByStream.put(streamId, route);
    allRoutes = null;
  }

  /** Groups the known ones of {@code streamIds} by their route. */
  public List<StreamRoute> createRoutes(Stream<Integer> streamIds) {
    Map<StreamRoute, List<Integer>> streamIdsByRoute = new LinkedHashMap<>();
    streamIds
        .sorted()
        .distinct()
        .filter(routesByStream::containsKey)
        .forEach(
            streamId ->
                streamIdsByRoute
                    .computeIfAbsent(routesByStream.get(streamId), _ -> new ArrayList<>())
                    .add(streamId));
    return streamIdsByRoute.entrySet().stream()
        .map(entry -> entry.getKey().withStreamIds(entry.getValue()))
        .toList();
  }

  static List<AssignmentEntry> splitRoutes(List<StreamRoute> routes) {
    List<AssignmentEntry> entries = new ArrayList<>();
    for (StreamRoute route : routes) {
      StreamRoute shared = route.withStreamIds(List.of());
      route.streamIds().forEach(id -> entries.add(new AssignmentEntry.RouteEntry(id, shared)));
    }
    return entries;
  }

  void indexEntry(AssignmentEntry.RouteEntry entry, boolean isAdded) {
    addStream(entry.streamId(), entry.route());
    if (!isAdded) {
      routesByStream.remove(entry.streamId());
    }
  }

  /** Returns the routes of all streams, as the same instance until one changes. */
  List<StreamRoute> getAllRoutes() {
    if (allRoutes == null) {
      allRoutes = createRoutes(routesByStream.keySet().stream());
    }
    return allRoutes;
  }
}
