package io.bumpless.stream;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.StreamRoute;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The subscriptions that together supply a list of streams: one for each route among them. */
public final class SubscriptionSet {
  /**
   * Where a stream's values are: in which subscription of the set, and in which slot of its frames.
   */
  public record Location(int subscriptionIndex, int slot) {}

  private final StreamHub hub;
  private final int pipeline;
  private final Map<StreamRoute, List<Integer>> streamIdsByRoute = new LinkedHashMap<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Map<List<Integer>, Subscription> subscriptionsByStreams = new LinkedHashMap<>();
  private final Int2ObjectHashMap<Location> locationsByStream = new Int2ObjectHashMap<>();

  /**
   * Subscribes to {@code streamIds}.
   *
   * @param pipeline the subscriber's pipeline, or {@link StreamRoute#NO_PIPELINE}
   * @param previous the same reader's earlier set. This one takes over its subscriptions to equal
   *     lists, with their frames, and closes the others
   */
  public SubscriptionSet(
      StreamHub hub,
      Collection<Integer> streamIds,
      Subscription.Start start,
      int pipeline,
      Runnable onFrames,
      @Nullable SubscriptionSet previous) {
    this.hub = hub;
    this.pipeline = pipeline;
    for (int streamId : new TreeSet<>(streamIds)) {
      streamIdsByRoute
          .computeIfAbsent(hub.getRoute(streamId), _ -> new ArrayList<>())
          .add(streamId);
    }
    streamIdsByRoute.forEach(
        (route, ids) -> {
          Subscription subscription =
              previous == null ? null : previous.subscriptionsByStreams.remove(ids);
          if (subscription == null) {
            subscription = hub.subscribe(ids, route, start, pipeline, onFrames);
          } else {
            // The caller looks for frames once the whole set exists.
            subscription.setListener(() -> {});
            subscription.setRoute(route, pipeline);
            subscription.setListener(onFrames);
          }
          for (int slot = 0; slot < ids.size(); slot++) {
            locationsByStream.put(ids.get(slot), new Location(subscriptions.size(), slot));
          }
          subscriptions.add(subscription);
          subscriptionsByStreams.put(ids, subscription);
        });
    if (previous != null) {
      previous.close();
    }
  }

  public List<Subscription> getSubscriptions() {
    return subscriptions;
  }

  /** Returns false if the hub's routes or the subscriber's pipeline require another set. */
  public boolean hasCurrentRoutes(int currentPipeline) {
    for (Map.Entry<StreamRoute, List<Integer>> entry : streamIdsByRoute.entrySet()) {
      for (int streamId : entry.getValue()) {
        if (!hub.getRoute(streamId).equals(entry.getKey())) {
          return false;
        }
      }
    }
    return currentPipeline == pipeline;
  }

  public Location locateStream(int streamId) {
    return requireNonNull(locationsByStream.get(streamId));
  }

  /** Closes the subscription that has {@code streamId}, so that no later set takes it over. */
  public void closeSubscription(int streamId) {
    Subscription subscription = subscriptions.get(locateStream(streamId).subscriptionIndex());
    if (subscriptionsByStreams.values().remove(subscription)) {
      subscription.close();
    }
  }

  public void close() {
    subscriptionsByStreams.values().forEach(Subscription::close);
    subscriptionsByStreams.clear();
  }
}
