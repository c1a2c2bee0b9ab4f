package io.bumpless.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamReport;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three publishers and one subscriber of a stream whose provenance at each tick is that tick. */
class StreamHubTest {
  private static final int STREAM_ID = 9;
  private static final long FIRST_TICK = 100;
  private static final List<String> PUBLISHERS = List.of("a", "b", "c");
  private static final String SUBSCRIBER = "subscriber";

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final Map<String, Node> roles = new TreeMap<>();
  private final List<Long> receivedProvenances = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private long endTick = FIRST_TICK;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void deliversEachTickOnceDespiteLossDuplicationAndReordering(int quorum) {
    network.setConditions(new SimulatedNetwork.Conditions(100_000, 80_000_000, 0.4, 0.2));
    startNodes(quorum);

    publishTicks(200, "");
    simulation.runFor(Duration.ofSeconds(10));

    assertAllTicksReceived();
    assertThat(events).isEmpty();
  }

  @Test
  void sendsToTheOwnZoneFirst() {
    network.setLinkDelaysNs((_, receiver) -> receiver.equals("a") ? 5_000_000 : 0);
    List<String> receivers = new ArrayList<>();
    network.addFilter(
        (sender, receiver, _) -> !sender.equals(SUBSCRIBER) || receivers.add(receiver));

    startNodes(1);
    simulation.runFor(Duration.ofMillis(1));

    assertThat(receivers).containsExactly("b", "c", "a");
  }

  @Test
  void renewsASubscriptionAlthoughNoFrameSharesThePacket() {
    startNodes(1);
    publishTicks(5, "");
    List<StreamMessage.Control> controls = new ArrayList<>();
    network.addFilter(
        (_, _, message) -> {
          if (message instanceof StreamMessage.Controls batch) {
            controls.addAll(batch.controls());
          }
          return true;
        });

    publishTicks(200, "");

    assertAllTicksReceived();
    assertThat(controls)
        .hasSize(6 * PUBLISHERS.size())
        .hasOnlyElementsOfType(StreamMessage.Renew.class);
  }

  @Test
  void doesNotResendFramesThatAreOnlyDelayed() {
    startNodes(1);
    publishTicks(5, "");
    long[] sentBytes = {0};
    network.addFilter(
        (_, _, message) -> {
          sentBytes[0] +=
              message instanceof StreamMessage.Entries(_, int sizeBytes) ? sizeBytes : 0;
          return true;
        });
    publishTicks(100, "");
    long undelayedBytes = sentBytes[0];

    network.setConditions(new SimulatedNetwork.Conditions(3_000_000_000L, 3_000_000_001L, 0, 0));
    publishTicks(100, "");
    simulation.runFor(Duration.ofSeconds(6));

    assertAllTicksReceived();
    assertThat(sentBytes[0] - undelayedBytes).isLessThan(3 * undelayedBytes / 2);
  }

  @Test
  void quorumOfOneWaitsForNoDeadPublisher() {
    startNodes(1);
    publishTicks(5, "");
    crashNodes("a", "b");

    publishTicks(1, "");

    assertAllTicksReceived();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void masksAndReportsAWrongPublisherInEveryArrivalOrder(String wrongPublisher) {
    network.setLinkDelaysNs((sender, _) -> 2_000_000L * (1 + PUBLISHERS.indexOf(sender)));
    startNodes(2);
    publishTicks(5, "");

    publishTicks(5, wrongPublisher);

    assertAllTicksReceived();
    assertThat(events).containsOnly("outvoted " + wrongPublisher);
    assertThat(getReport().suspects()).containsExactly(wrongPublisher);
  }

  @Test
  void masksAWrongCopyWhoseCompetitorsWereLost() {
    startNodes(2);
    publishTicks(5, "");
    Runnable heal = network.partitionNodes(List.of("b", "c"), false);
    publishTicks(1, "a");
    heal.run();

    publishTicks(5, "");

    assertAllTicksReceived();
    assertThat(events).containsOnly("outvoted a");
  }

  @Test
  void reportsATieAndNeverBreaksIt() {
    startNodes(2);
    publishTicks(5, "");
    crashNodes("c");

    publishTicks(1, "a");
    simulation.runFor(Duration.ofMinutes(2));

    assertThat(receivedProvenances).hasSize(5);
    assertThat(events).isEmpty();
    assertThat(getReport().disputes())
        .containsExactly(new StreamReport.Position(STREAM_ID, FIRST_TICK + 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void newOrIdleSubscriptionWaitsAWholeCheckIntervalForTheThirdCopy(int idleSeconds) {
    startNodes(2);
    crashNodes("c");
    // The receiver of a prepared revision starts without a first tick.
    simulation
        .getNode(SUBSCRIBER)
        .execute(
            () -> {
              Node role = getRole(SUBSCRIBER);
              role.subscriptions.removeFirst().close();
              role.subscriptions.add(
                  role.hub.subscribe(STREAM_ID, Subscription.Start.NEWEST, () -> {}));
            });
    simulation.runFor(Duration.ofSeconds(idleSeconds));

    publishTicks(1, "a");
    simulation.runFor(Duration.ofMillis(200));
    assertThat(getReport().disputes()).isEmpty();

    simulation.runFor(Duration.ofMillis(200));
    assertThat(getReport().disputes()).hasSize(1);
  }

  @Test
  void acceptsOnePublisherAloneOnlyOnceTheRouteLowersTheQuorum() {
    startNodes(2);
    publishTicks(5, "");
    crashNodes("a", "b");
    publishTicks(1, "");
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(receivedProvenances).hasSize(5);
    assertThat(getReport().silentPublishers()).containsExactly("a", "b");

    setRoute(SUBSCRIBER, createRoute(1, 0));

    assertAllTicksReceived();
  }

  @Test
  void takesNothingFromPublishersOfAnOlderGeneration() {
    startNodes(2);
    publishTicks(5, "");
    setRoute(SUBSCRIBER, createRoute(2, 1));
    publishTicks(20, "");
    assertThat(receivedProvenances).hasSize(5);

    PUBLISHERS.forEach(publisher -> setRoute(publisher, createRoute(2, 1)));
    publishTicks(1, "");

    assertAllTicksReceived();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void asksOnlyAQuorumOfPublishersToReplayExpiredTicks(int quorum) {
    startNodes(quorum);
    Runnable heal = network.partitionNodes(List.of(SUBSCRIBER), false);
    publishTicks(20, "");
    PUBLISHERS.forEach(publisher -> getRole(publisher).log.discardBefore(endTick - 1));
    heal.run();
    simulation.runFor(Duration.ofSeconds(1));
    Subscription subscription = getRole(SUBSCRIBER).subscriptions.getFirst();
    assertThat(subscription.isExpired()).isTrue();

    simulation.getNode(SUBSCRIBER).execute(subscription::requestReplay);
    simulation.runFor(Duration.ofMillis(50));

    assertThat(events)
        .containsExactlyInAnyOrderElementsOf(
            PUBLISHERS.stream().limit(quorum).map(publisher -> "replay " + publisher).toList());
  }

  private void startNodes(int quorum) {
    for (String name : Stream.concat(PUBLISHERS.stream(), Stream.of(SUBSCRIBER)).toList()) {
      simulation
          .addNode(name, environment -> roles.compute(name, (_, _) -> new Node(environment)))
          .start();
    }
    simulation.runFor(Duration.ofMillis(1));
    List.copyOf(roles.keySet()).forEach(name -> setRoute(name, createRoute(quorum, 0)));
    simulation.getNode(SUBSCRIBER).execute(getRole(SUBSCRIBER)::subscribe);
  }

  private void setRoute(String name, StreamRoute route) {
    Node role = getRole(name);
    simulation
        .getNode(name)
        .execute(
            () -> {
              role.hub.setRoutes(new RouteIndex(List.of(route)));
              role.subscriptions.forEach(each -> each.setRoute(route, StreamRoute.NO_PIPELINE));
            });
    simulation.runFor(Duration.ofMillis(1));
  }

  private void publishTicks(int tickCount, String wrongPublisher) {
    for (int index = 0; index < tickCount; index++) {
      long tick = endTick++;
      for (String publisher : PUBLISHERS) {
        long provenance = publisher.equals(wrongPublisher) ? -tick : tick;
        simulation
            .getNode(publisher)
            .execute(() -> getRole(publisher).publishFrame(tick, provenance));
      }
      simulation.runFor(Duration.ofMillis(50));
    }
  }

  private void crashNodes(String... names) {
    Stream.of(names).forEach(name -> simulation.getNode(name).crash());
  }

  private void assertAllTicksReceived() {
    assertThat(receivedProvenances)
        .containsExactlyElementsOf(LongStream.range(FIRST_TICK, endTick).boxed().toList());
  }

  private StreamReport getReport() {
    return getRole(SUBSCRIBER).hub.getReport();
  }

  private Node getRole(String name) {
    return requireNonNull(roles.get(name));
  }

  private static StreamRoute createRoute(int quorum, long generation) {
    return new StreamRoute(
        PUBLISHERS, List.of(0, 1, 2), quorum, false, generation, List.of(STREAM_ID));
  }

  private final class Node implements HubRole, StreamListener {
    final StreamHub hub;
    final FrameLog log = new FrameLog();
    final List<Subscription> subscriptions = new ArrayList<>();
    private final String name;
    private final Publication publication;

    Node(Environment environment) {
      name = environment.nodeName();
      hub = new StreamHub(environment, this);
      log.restartAt(FIRST_TICK);
      publication = hub.publish(new int[] {STREAM_ID}, log);
    }

    void subscribe() {
      subscriptions.add(
          hub.subscribe(STREAM_ID, new Subscription.Start(FIRST_TICK, 0, false), this::readFrames));
    }

    void publishFrame(long tick, long provenance) {
      FrameBuilder builder = new FrameBuilder();
      builder.startFrame(tick, tick + 1, 1, 1);
      builder.addValue(new Value(), 0, provenance);
      log.appendFrame(builder.getFrame());
      publication.sendFrames();
    }

    @Override
    public StreamHub hub() {
      return hub;
    }

    @Override
    public void handleReplay(int[] streamIds, long tick) {
      events.add("replay " + name);
    }

    @Override
    public void handleOutvoted(String subscriber, StreamMessage.Outvoted verdict) {
      events.add("outvoted " + name);
    }

    private void readFrames() {
      Subscription subscription = subscriptions.getFirst();
      Frame frame = new Frame();
      while (subscription.readFrame(FIRST_TICK + receivedProvenances.size(), frame)) {
        receivedProvenances.add(frame.getProvenance(0));
      }
      subscription.release(FIRST_TICK + receivedProvenances.size());
    }
  }
}
