package io.bumpless.manager.cluster;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.protocol.codec.EncodedList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * The publishers of each stream. Each distinct set is hashed and encoded once, however many nodes
 * subscribe. Once it is filled, several threads may create routes.
 */
final class RouteTable {
  private static final Codec<String> NAME_CODEC = Codec.of(String.class);
  private static final int NO_INDEX = -1;

  private record Publishers(List<String> nodes, boolean isVoted) {}

  private final Map<String, byte[]> encodingsByName = new HashMap<>();
  private final Map<Publishers, Integer> indexesByPublishers = new HashMap<>();
  private final List<Publishers> encodedPublishers = new ArrayList<>();
  private final Int2IntHashMap indexesByStream = new Int2IntHashMap(NO_INDEX);

  void addStream(int streamId, List<String> publishers, boolean isVoted) {
    int index =
        indexesByPublishers.computeIfAbsent(
            new Publishers(publishers, isVoted), this::addPublishers);
    indexesByStream.put(streamId, index);
  }

  /** Groups the known ones of the distinct {@code streamIds} by their publishers. */
  List<StreamRoute> createRoutes(int[] streamIds) {
    IntArrayList indexes = new IntArrayList();
    Int2ObjectHashMap<IntArrayList> streamIdsByIndex = new Int2ObjectHashMap<>();
    for (int streamId : streamIds) {
      int index = indexesByStream.get(streamId);
      if (index != NO_INDEX) {
        if (!streamIdsByIndex.containsKey(index)) {
          indexes.addInt(index);
          streamIdsByIndex.put(index, new IntArrayList());
        }
        streamIdsByIndex.get(index).addInt(streamId);
      }
    }
    List<StreamRoute> routes = new ArrayList<>(indexes.size());
    for (int index : indexes.toIntArray()) {
      Publishers publishers = encodedPublishers.get(index);
      routes.add(
          new StreamRoute(
              publishers.nodes(), publishers.isVoted(), streamIdsByIndex.get(index).toIntArray()));
    }
    return routes;
  }

  private int addPublishers(Publishers publishers) {
    List<byte[]> encodings = new ArrayList<>(publishers.nodes().size());
    for (String node : publishers.nodes()) {
      encodings.add(encodingsByName.computeIfAbsent(node, NAME_CODEC::encode));
    }
    encodedPublishers.add(
        new Publishers(new EncodedList<>(encodings, NAME_CODEC::decode), publishers.isVoted()));
    return encodedPublishers.size() - 1;
  }
}
