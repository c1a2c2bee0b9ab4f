package io.bumpless.gateway.delivery.session;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.validation.NetworkLimits;
import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import io.bumpless.stream.StreamHub;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the voted outputs of components to subscribers. It needs no hosted group, and nothing
 * waits for it: what a client or the budget cannot take is dropped, which the client then sees.
 */
public final class OutputServer {
  static final int MAX_CLIENT_COUNT = 256;

  /** The bytes that all feeds together receive and send per second; see {@link OutputFeed}. */
  static final long BUDGET_BYTES_PER_SECOND = 16 << 20;

  private static final int CHECKS_PER_SECOND = 10;
  private static final long CHECK_INTERVAL_NS = 1_000_000_000 / CHECKS_PER_SECOND;

  /** Bounds the leader's work. With more feeds, each learns of a move later. */
  private static final int MAX_NAMES_PER_LOOKUP = 128;

  private final Environment environment;
  private final StreamHub hub;

  /** In the order in which their locations are refreshed. */
  private final SequencedMap<String, OutputFeed> feeds = new LinkedHashMap<>();

  private final Map<String, Outbox> outboxesByClient = new LinkedHashMap<>();
  private @Nullable String leader;
  private long usedBytes;
  private long checkCount;
  private boolean isCheckScheduled;

  public OutputServer(Environment environment, StreamHub hub) {
    this.environment = environment;
    this.hub = hub;
  }

  public void setLeader(String manager) {
    leader = manager;
  }

  /** Starts or renews subscriptions of the authorized {@code client}. */
  void subscribe(String client, SubstationRequest.Subscribe request)
      throws RequestRejectedException {
    List<String> newNames =
        request.components().stream().distinct().filter(name -> !feeds.containsKey(name)).toList();
    checkLimits(client, request, newNames.size());
    newNames.forEach(name -> feeds.put(name, new OutputFeed(name, hub, this::chargeFeed)));
    requestLocations(newNames);

    Outbox outbox = outboxesByClient.computeIfAbsent(client, _ -> new Outbox(client, environment));
    long nowNs = environment.clock().getMonotonicNs();
    outbox.leaseEndNs = nowNs + TimeUnit.MILLISECONDS.toNanos(SubstationRequest.Subscribe.LEASE_MS);
    List<String> unknownNames = new ArrayList<>();
    for (String name : request.components()) {
      OutputFeed feed = requireNonNull(feeds.get(name));
      feed.renewSubscriber(outbox, request.everyMs());
      if (feed.isUnknown()) {
        unknownNames.add(name);
      }
    }
    environment
        .transport()
        .send(client, Transport.TrafficClass.BULK, new SubstationReply.Subscribed(unknownNames));
    scheduleCheck();
  }

  public void handleLocations(String manager, GatewayCommand.OutputLocations reply) {
    if (!manager.equals(leader)) {
      return;
    }
    for (GatewayCommand.OutputLocation location : reply.locations()) {
      Optional.ofNullable(feeds.get(location.component()))
          .ifPresent(feed -> feed.setLocation(location, reply.timing()));
    }
    for (String name : reply.unknownComponents()) {
      Optional.ofNullable(feeds.get(name)).ifPresent(OutputFeed::markAsUnknown);
    }
  }

  private void checkLimits(String client, SubstationRequest.Subscribe request, int newFeedCount)
      throws RequestRejectedException {
    if (request.everyMs() < 0 || request.everyMs() > SubstationRequest.Subscribe.MAX_EVERY_MS) {
      throw new RequestRejectedException(
          "every_ms=%d is outside 0 to %d"
              .formatted(request.everyMs(), SubstationRequest.Subscribe.MAX_EVERY_MS));
    }
    if (request.components().stream()
        .anyMatch(name -> name.length() > NetworkLimits.MAX_NAME_LENGTH)) {
      throw new RequestRejectedException(
          "a component name has more than " + NetworkLimits.MAX_NAME_LENGTH + " characters");
    }
    if (feeds.size() + newFeedCount > SubstationRequest.Subscribe.MAX_COMPONENT_COUNT) {
      throw new RequestRejectedException(
          "a gateway serves the outputs of at most %d components"
              .formatted(SubstationRequest.Subscribe.MAX_COMPONENT_COUNT));
    }
    if (outboxesByClient.size() == MAX_CLIENT_COUNT && !outboxesByClient.containsKey(client)) {
      throw new RequestRejectedException(
          "a gateway serves at most " + MAX_CLIENT_COUNT + " subscribers");
    }
  }

  /** Beyond the budget, only the feeds that have used more than an equal share give way. */
  private void chargeFeed(OutputFeed feed, long sizeBytes) {
    usedBytes += sizeBytes;
    feed.usedBytes += sizeBytes;
    if (usedBytes > BUDGET_BYTES_PER_SECOND
        && feed.usedBytes > BUDGET_BYTES_PER_SECOND / feeds.size()) {
      feed.suspend();
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !outboxesByClient.isEmpty()) {
      isCheckScheduled = true;
      environment.scheduler().schedule(CHECK_INTERVAL_NS, this::runCheck);
    }
  }

  private void runCheck() {
    isCheckScheduled = false;
    if (++checkCount % CHECKS_PER_SECOND == 0) {
      startNextSecond();
    }
    List<String> names = feeds.keySet().stream().limit(MAX_NAMES_PER_LOOKUP).toList();
    names.forEach(name -> feeds.putLast(name, requireNonNull(feeds.get(name))));
    requestLocations(names);
    scheduleCheck();
  }

  private void startNextSecond() {
    long nowNs = environment.clock().getMonotonicNs();
    outboxesByClient.values().removeIf(outbox -> outbox.leaseEndNs < nowNs);
    feeds.values().removeIf(feed -> !feed.retainSubscribers(nowNs));
    usedBytes = 0;
    feeds.values().forEach(OutputFeed::renewBudget);
  }

  private void requestLocations(List<String> names) {
    if (leader != null && !names.isEmpty()) {
      environment.transport().send(leader, new GatewayReport.LocateOutputs(names));
    }
  }
}
