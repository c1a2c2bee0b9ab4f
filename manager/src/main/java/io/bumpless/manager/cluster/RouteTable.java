package io.bumpless.manager.cluster;

import io.bumpless.protocol.StreamRoute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntHashMap;

/** The route of each stream. Once it is filled, several threads may read it. */
public final class RouteTable {
  private static final int NO_INDEX = -1;

  private final Map<StreamRoute, Integer> indexesByRoute = new HashMap<>();
  private final List<StreamRoute> routes = new ArrayList<>();
  private final Int2IntHashMap indexesByStream = new Int2IntHashMap(NO_INDEX);

  public void addStream(int streamId, StreamRoute route) {
    int index = indexesByRoute.computeIfAbsent(route, _ -> routes.size());
    if (index == routes.size()) {
      routes.add(route);
    }
    indexesByStream.put(streamId, index);
  }

  /** Groups the known ones of {@code streamIds} by their route. */
  public List<StreamRoute> createRoutes(Stream<Integer> streamIds) {
    Map<Integer, List<Integer>> streamIdsByIndex = new LinkedHashMap<>();
    streamIds
        .sorted()
        .distinct()
        .forEach(
            streamId ->
                streamIdsByIndex
                    .computeIfAbsent(indexesByStream.get((int) streamId), _ -> new ArrayList<>())
                    .add(streamId));
    streamIdsByIndex.remove(NO_INDEX);
    return streamIdsByIndex.entrySet().stream()
        .map(entry -> routes.get(entry.getKey()).withStreamIds(entry.getValue()))
        .toList();
  }
}
