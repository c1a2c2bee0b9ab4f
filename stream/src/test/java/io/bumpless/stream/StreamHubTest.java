package io.bumpless.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three publishers and one subscriber of a stream whose provenance at each tick is that tick. */
class StreamHubTest {
  private static final int STREAM_ID = 9;
  private static final long FIRST_TICK = 100;
  private static final List<String> PUBLISHERS = List.of("a", "b", "c");

  private final Simulation simulation = new Simulation(1);
  private final Map<String, HubRole> roles = new TreeMap<>();
  private final List<Long> receivedProvenances = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private boolean readsOnlyNewest;
  private long endTick = FIRST_TICK;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversEachTickOnceDespiteLossDuplicationAndReordering(boolean isVoted) {
    simulation
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(100_000, 80_000_000, 0.4, 0.2));
    startNodes(isVoted);

    publishTicks(200, "");
    simulation.runFor(Duration.ofSeconds(10));

    assertAllTicksReceived();
    assertThat(events).isEmpty();
  }

  @Test
  void doesNotResendEntriesThatAreOnlyDelayed() {
    startNodes(false);
    publishTicks(5, "");
    long[] sentBytes = {0};
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              sentBytes[0] +=
                  message instanceof StreamMessage.Entries(byte[] batch, _) ? batch.length : 0;
              return true;
            });
    publishTicks(100, "");
    long undelayedBytes = sentBytes[0];

    simulation
        .getNetwork()
        .setConditions(new SimulatedNetwork.Conditions(3_000_000_000L, 3_000_000_001L, 0, 0));
    publishTicks(100, "");
    simulation.runFor(Duration.ofSeconds(6));

    assertAllTicksReceived();
    assertThat(sentBytes[0] - undelayedBytes).isLessThan(3 * undelayedBytes / 2);
  }

  @Test
  void takesFirstCopyWithoutWaitingForDeadPublishers() {
    startNodes(false);
    publishTicks(5, "");
    simulation.getNode("a").crash();
    simulation.getNode("b").crash();

    publishTicks(1, "");

    assertAllTicksReceived();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void votingMasksAndReportsCorruptPublisherInEveryArrivalOrder(String corruptPublisher) {
    for (String publisher : PUBLISHERS) {
      long delayNs = 2_000_000L * (1 + PUBLISHERS.indexOf(publisher));
      simulation
          .getNetwork()
          .setNodeConditions(
              publisher, new SimulatedNetwork.Conditions(delayNs, delayNs + 1, 0, 0));
    }
    startNodes(true);

    publishTicks(5, "");
    publishTicks(5, corruptPublisher);

    assertAllTicksReceived();
    assertThat(events).containsOnly("outvoted " + corruptPublisher);
  }

  @Test
  void votingMasksCorruptCopyWhenOtherCopiesOfItsTickAreLost() {
    startNodes(true);
    publishTicks(5, "");

    Runnable heal = simulation.getNetwork().partitionNodes(List.of("b", "c"), false);
    publishTicks(1, "a");
    heal.run();
    publishTicks(5, "");

    assertAllTicksReceived();
    assertThat(events).containsOnly("outvoted a");
  }

  @Test
  void votingWaitsUntilTwoDifferingPublishersHaveRecomputed() {
    startNodes(true);
    publishTicks(5, "");
    simulation.getNode("c").crash();

    publishTicks(1, "a");
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(receivedProvenances).hasSize(5);
    assertThat(events).containsOnly("disputed a", "disputed b");

    getRole("a").buffer.discardFrom(endTick - 1);
    simulation.getNode("a").execute(() -> getRole("a").publishEntry(endTick - 1, endTick - 1));
    simulation.runFor(Duration.ofSeconds(1));
    assertAllTicksReceived();
  }

  @Test
  void votingWaitsForSecondCopyAndThenContinuesWithOne() {
    startNodes(true);
    publishTicks(5, "");
    simulation.getNode("a").crash();
    simulation.getNode("b").crash();

    publishTicks(1, "");
    assertThat(receivedProvenances).hasSize(5);
    publishTicks(20, "");

    assertAllTicksReceived();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votingWaitsForAStalledPublisher(boolean readsOnlyNewest) {
    this.readsOnlyNewest = readsOnlyNewest;
    stallSecondPublisherAndCrashThird();

    publishTicks(readsOnlyNewest ? 40 : 400, "a");

    assertThat(receivedProvenances).hasSize(5);
  }

  @Test
  void votingWaitsForAStalledPublisherWhoseAnswersAreLostForASecond() {
    stallSecondPublisherAndCrashThird();
    publishTicks(20, "a");

    Runnable heal = simulation.getNetwork().partitionNodes(List.of("b"), false);
    publishTicks(20, "a");
    heal.run();
    publishTicks(20, "a");

    assertThat(receivedProvenances).hasSize(5);
  }

  @Test
  void votingWaitsForAPublisherThatRecomputesEarlierTicks() {
    stallSecondPublisherAndCrashThird();
    getRole("b").buffer.reset(FIRST_TICK);
    getRole("b").isRecomputing = true;

    publishTicks(40, "a");

    assertThat(receivedProvenances).hasSize(5);
  }

  @Test
  void votingWaitsForARecomputingPublisherThatMustReplayTheTick() {
    stallSecondPublisherAndCrashThird();
    getRole("b").buffer.reset(endTick + 1000);
    getRole("b").isRecomputing = true;

    publishTicks(40, "a");

    assertThat(receivedProvenances).hasSize(5);
  }

  @Test
  void votingFollowsASecondPublisherThatCatchesUp() {
    stallSecondPublisherAndCrashThird();
    long firstMissingTick = endTick;
    publishTicks(10, "");
    publishTicks(10, "a");

    getRole("b").isStalled = false;
    for (long tick : LongStream.range(firstMissingTick, firstMissingTick + 10).toArray()) {
      simulation.getNode("b").execute(() -> getRole("b").publishEntry(tick, tick));
      simulation.runFor(Duration.ofMillis(100));
    }

    assertThat(receivedProvenances).hasSize(15);
  }

  @Test
  void votingContinuesWithOneCopyOnceAPublisherHasStalledForHalfAMinute() {
    stallSecondPublisherAndCrashThird();

    publishTicks(700, "");

    assertAllTicksReceived();
  }

  @Test
  void asksOnePublisherToReplayExpiredTicks() {
    Runnable heal = simulation.getNetwork().partitionNodes(List.of("subscriber"), false);
    Subscription subscription = startNodes(false);
    publishTicks(50, "");
    PUBLISHERS.forEach(name -> getRole(name).buffer.discardBefore(FIRST_TICK + 10));
    heal.run();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(subscription.isExpired(FIRST_TICK)).isTrue();

    simulation.getNode("subscriber").execute(() -> subscription.requestReplay(true));
    simulation.runFor(Duration.ofMillis(10));

    assertThat(receivedProvenances).isEmpty();
    assertThat(events).singleElement().asString().startsWith("replay " + FIRST_TICK);
  }

  private Subscription startNodes(boolean isVoted) {
    for (String name : List.of("a", "b", "c", "subscriber")) {
      simulation.addNode(name, HubRole::new).start();
    }
    simulation.runFor(Duration.ofMillis(1));
    StreamHub hub = getRole("subscriber").hub;
    hub.setRoutes(List.of(new StreamRoute(PUBLISHERS, isVoted, new int[] {STREAM_ID})));
    Subscription subscription = hub.subscribe(STREAM_ID, new RecordingReader());
    simulation.runFor(Duration.ofSeconds(1));
    return subscription;
  }

  private void stallSecondPublisherAndCrashThird() {
    startNodes(true);
    publishTicks(5, "");
    simulation.getNode("c").crash();
    getRole("b").isStalled = true;
  }

  private void publishTicks(int count, String corruptPublisher) {
    for (int index = 0; index < count; index++) {
      long tick = endTick++;
      for (String name : PUBLISHERS) {
        long provenance = name.equals(corruptPublisher) ? -tick : tick;
        simulation.getNode(name).execute(() -> getRole(name).publishEntry(tick, provenance));
      }
      simulation.runFor(Duration.ofMillis(50));
    }
  }

  private void assertAllTicksReceived() {
    assertThat(receivedProvenances)
        .isEqualTo(LongStream.range(FIRST_TICK, endTick).boxed().toList());
  }

  private HubRole getRole(String name) {
    return requireNonNull(roles.get(name));
  }

  private final class RecordingReader implements StreamReader {
    @Override
    public long getRequiredTick(Subscription subscription) {
      return readsOnlyNewest ? LATEST : FIRST_TICK + receivedProvenances.size();
    }

    @Override
    public void handleEntries(Subscription subscription) {
      Entry entry = new Entry();
      while (subscription.read(FIRST_TICK + receivedProvenances.size(), entry)) {
        receivedProvenances.add(entry.provenance());
      }
    }
  }

  private final class HubRole implements Role, StreamListener {
    private final String name;
    private final StreamHub hub;
    private final StreamBuffer buffer;
    private final Publication publication;
    private boolean isStalled;
    private boolean isRecomputing;

    HubRole(Environment environment) {
      name = environment.nodeName();
      hub = new StreamHub(environment, this);
      buffer = hub.createBuffer(16);
      buffer.reset(FIRST_TICK);
      publication = hub.publish(STREAM_ID, buffer);
      roles.put(name, this);
    }

    void publishEntry(long tick, long provenance) {
      if (isStalled) {
        return;
      }
      Entry entry = new Entry();
      entry.setHeader(tick, 1, FIRST_TICK, provenance);
      buffer.append(entry);
      publication.publish(entry);
    }

    @Override
    public void start() {
      hub.start();
    }

    @Override
    public void handleMessage(String sender, Message message) {
      hub.handleMessage(sender, (StreamMessage) message);
    }

    @Override
    public boolean finishTurn() {
      return hub.flush();
    }

    @Override
    public long getFirstReplayableTick(int streamId, long firstTick) {
      return 0;
    }

    @Override
    public boolean isRecomputing(int streamId) {
      return isRecomputing;
    }

    @Override
    public void handleReplay(int streamId, long tick) {
      events.add("replay " + tick + " " + name);
    }

    @Override
    public void handleOutvoted(int streamId, long tick) {
      events.add("outvoted " + name);
    }

    @Override
    public void handleDisputed(int streamId, long tick) {
      events.add("disputed " + name);
    }
  }
}
