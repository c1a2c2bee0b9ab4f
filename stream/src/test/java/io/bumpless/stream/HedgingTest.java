package io.bumpless.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A consumer in the pipeline of {@code own}, whose other publishers are 5 ms away. */
class HedgingTest {
  private static final Timing TIMING = new Timing(20, 100_000, 40_000);
  private static final List<String> PUBLISHERS = List.of("own", "second", "third");
  private static final int STREAM_ID = 9;
  private static final long FIRST_TICK = TIMING.getTickAt(Simulation.START_UNIX_US);
  private static final StreamRoute ROUTE =
      new StreamRoute(PUBLISHERS, List.of(0, 1, 2), 2, true, 0, List.of(STREAM_ID));

  private final Simulation simulation = new Simulation(1);
  private final Map<String, Node> nodes = new TreeMap<>();
  private final List<String> outvotedPublishers = new ArrayList<>();

  /** By tick, the time from its publication until the consumer accepted it. */
  private final List<Long> latenciesMs = new ArrayList<>();

  private final List<Byte> acceptedValues = new ArrayList<>();
  private final List<Long> publishedTimesNs = new ArrayList<>();
  private int hedgedBatchCount;
  private int payloadBytes = 8;
  private String wrongPublisher = "";

  @BeforeEach
  void startNodes() {
    simulation
        .getNetwork()
        .setLinkDelaysNs((from, to) -> from.equals("own") || to.equals("own") ? 0 : 5_000_000);
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              hedgedBatchCount +=
                  message instanceof StreamMessage.Entries && !sender.equals("own") ? 1 : 0;
              return true;
            });
    for (String name : List.of("own", "second", "third", "consumer")) {
      simulation.addNode(name, env -> nodes.compute(name, (_, _) -> new Node(env))).start();
    }
    publishTicks(20);
    hedgedBatchCount = 0;
  }

  @Test
  void onTimePipelineCausesNoFurtherFrames() {
    publishTicks(200);

    assertThat(hedgedBatchCount).isZero();
  }

  @Test
  void firstStallCostsARoundTripAndTheNextOneAHop() {
    assertThat(measureLatencyMsInStall()).isBetween(15L, 18L);
    publishTicks(40);

    assertThat(measureLatencyMsInStall()).isEqualTo(5);
  }

  @Test
  void hedgingEndsWhenItNoLongerGainsTime() {
    measureLatencyMsInStall();
    publishTicks(800);

    assertThat(hedgedBatchCount).isBetween(2 * 600, 2 * 610);
  }

  @Test
  void largeFramesAreHedgedOnlyBriefly() {
    payloadBytes = 100_000;
    measureLatencyMsInStall();
    publishTicks(100);

    assertThat(hedgedBatchCount).isBetween(2, 2 * 10);
  }

  @Test
  void jitterOfAllPipelinesCausesFewFurtherFrames() {
    LongUnaryOperator getJitterMs = tick -> tick * 7919 % 15;
    publishTicks(200, getJitterMs);
    hedgedBatchCount = 0;

    publishTicks(1000, getJitterMs);

    assertThat(hedgedBatchCount).isLessThan(2 * 1000 / 5);
  }

  @Test
  void pipelinesThatFallBehindTogetherCauseFewFurtherFrames() {
    for (int index = 0; index < 200; index++) {
      simulation.runFor(Duration.ofMillis(10));
      publishTicks(1);
    }

    assertThat(hedgedBatchCount).isLessThan(2 * 200 / 3);
  }

  @Test
  void oneOtherPipelineIsNotTrustedWhileTheOwnOneStalls() {
    wrongPublisher = "second";

    assertThat(measureLatencyMsInStall()).isEqualTo(40);
    assertThat(acceptedValues).containsOnly((byte) 0);
    assertThat(outvotedPublishers).containsOnly("second");
  }

  @Test
  void lateCopyOfTheOwnPipelineIsCompared() {
    wrongPublisher = "own";

    measureLatencyMsInStall();

    assertThat(acceptedValues).containsOnly((byte) 0);
    assertThat(outvotedPublishers).containsOnly("own");
  }

  @Test
  void usedCopyOfTheOwnPipelineIsOutvotedByLateCopies() {
    measureLatencyMsInStall();
    wrongPublisher = "own";

    publishTicks(1);

    assertThat(outvotedPublishers).containsOnly("own");
  }

  @Test
  void otherPipelinesAreNotReportedAsSilentWhileTheOwnOneDelivers() {
    measureLatencyMsInStall();
    simulation.getNode("second").crash();

    publishTicks(40);

    assertThat(getNode("consumer").hub.getReport().silentPublishers()).isEmpty();
  }

  @Test
  void lostPacketIsRetransmittedWithinItsTickIfNoQuorumOfOthersIsLeft() {
    simulation.getNode("second").crash();
    simulation.getNetwork().setPacketLossProbability(1);
    simulation.schedule(1_000_000, () -> simulation.getNetwork().setPacketLossProbability(1e-9));

    publishTicks(1);

    assertThat(latenciesMs).hasSameSizeAs(publishedTimesNs);
    assertThat(latenciesMs.getLast()).isBetween(5L, 10L);
  }

  /** Stalls the own publisher for the first 40 ms of one tick. */
  private long measureLatencyMsInStall() {
    simulation.getNode("own").stallProcess(40_000_000);
    publishTicks(1);
    return latenciesMs.getLast();
  }

  private void publishTicks(int tickCount) {
    publishTicks(tickCount, _ -> 0);
  }

  private void publishTicks(int tickCount, LongUnaryOperator getJitterMs) {
    for (int index = 0; index < tickCount; index++) {
      long tick = publishedTimesNs.size();
      Duration jitter = Duration.ofMillis(getJitterMs.applyAsLong(tick));
      simulation.runFor(jitter);
      publishedTimesNs.add(simulation.getNowNs());
      for (String name : PUBLISHERS) {
        simulation.getNode(name).execute(() -> getNode(name).publishFrame(FIRST_TICK + tick));
      }
      simulation.runFor(Duration.ofMillis(50).minus(jitter));
    }
  }

  private Node getNode(String name) {
    return requireNonNull(nodes.get(name));
  }

  private final class Node implements HubRole, StreamListener {
    final StreamHub hub;
    private final String name;
    private final FrameLog log = new FrameLog();
    private final Publication publication;
    private final List<Subscription> subscriptions = new ArrayList<>();

    Node(Environment environment) {
      name = environment.nodeName();
      hub = new StreamHub(environment, this);
      hub.setRoutes(new RouteIndex(List.of(ROUTE)));
      hub.setTiming(TIMING);
      log.restartAt(FIRST_TICK);
      publication = hub.publish(new int[] {STREAM_ID}, log);
    }

    void publishFrame(long tick) {
      byte[] payload = new byte[payloadBytes];
      payload[0] = (byte) (name.equals(wrongPublisher) ? 1 : 0);
      Value value = new Value();
      value.wrap(ValueKind.PRESENT, payload, 0, payload.length);
      FrameBuilder builder = new FrameBuilder();
      builder.startFrame(tick, tick + 1, 1, 1);
      builder.addValue(value, 0, 0);
      log.appendFrame(builder.getFrame());
      publication.sendFrames();
    }

    @Override
    public void start() {
      hub.start();
      if (name.equals("consumer")) {
        Subscription.Start start = new Subscription.Start(FIRST_TICK, 0, false);
        subscriptions.add(hub.subscribe(ROUTE.streamIds(), ROUTE, start, 0, this::readFrames));
      }
    }

    @Override
    public StreamHub hub() {
      return hub;
    }

    @Override
    public void handleReplay(int[] streamIds, long tick) {
      throw new AssertionError("tick=" + tick + " has not expired");
    }

    @Override
    public void handleOutvoted(String subscriber, StreamMessage.Outvoted verdict) {
      outvotedPublishers.add(name);
    }

    private void readFrames() {
      Frame frame = new Frame();
      Value value = new Value();
      while (subscriptions.getFirst().readFrame(FIRST_TICK + latenciesMs.size(), frame)) {
        frame.readValue(0, value);
        acceptedValues.add(value.array()[value.offset()]);
        long publishedNs = publishedTimesNs.get(latenciesMs.size());
        latenciesMs.add((simulation.getNowNs() - publishedNs) / 1_000_000);
      }
      subscriptions.getFirst().release(FIRST_TICK + latenciesMs.size());
    }
  }
}
