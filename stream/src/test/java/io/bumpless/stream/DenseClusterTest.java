package io.bumpless.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Forty workers and six gateways. Three workers publish, and all other workers subscribe. */
class DenseClusterTest {
  private static final long FIRST_TICK = 100;
  private static final List<String> WORKERS = createNames("worker-", 40);
  private static final List<String> GATEWAYS = createNames("gateway-", 6);
  private static final List<String> PUBLISHERS = WORKERS.subList(0, 3);
  private static final List<String> SUBSCRIBERS = WORKERS.subList(3, WORKERS.size());
  private static final int DIRECT_STREAM_COUNT = 4;
  private static final int RELAYED_STREAM_COUNT = 70;

  private final Simulation simulation = new Simulation(1);
  private final Map<String, HubRole> roles = new TreeMap<>();
  private final List<CheckingReader> readers = new ArrayList<>();
  private final Set<String> outvotedNodes = new TreeSet<>();
  private boolean isOneMachine = true;
  private String wrongPublisher = "";
  private int streamCount;
  private int directBatchCount;
  private long endTick = FIRST_TICK;

  @Test
  void sendsOneBatchPerPeerAndStageWithoutWaitingForTheTimeout() {
    startNodes(DIRECT_STREAM_COUNT);

    publishStreams(DIRECT_STREAM_COUNT);
    simulation.runFor(Duration.ofMillis(2));

    assertAllTicksReceived();
    assertThat(directBatchCount).isEqualTo(PUBLISHERS.size() * SUBSCRIBERS.size());
  }

  @Test
  void sendsAnIncompleteStageAfterTheTimeout() {
    startNodes(DIRECT_STREAM_COUNT);

    publishStreams(1);
    simulation.runFor(Duration.ofMillis(2));
    assertThat(readers.getFirst().nextTick).isEqualTo(endTick - 1);
    simulation.runFor(Duration.ofNanos(BatchingPolicy.MAX_TIMEOUT_NS));

    assertThat(readers.getFirst().nextTick).isEqualTo(endTick);
  }

  @Test
  void holdsAnIncompleteStageOfAnOlderTickLonger() {
    startNodes(DIRECT_STREAM_COUNT);
    publishStreams(1);
    publishStreams(1);
    simulation.runFor(Duration.ofMillis(10));

    for (String name : PUBLISHERS) {
      HubRole role = requireNonNull(roles.get(name));
      simulation.getNode(name).execute(() -> role.publishEntry(1, endTick - 2));
    }
    simulation.runFor(Duration.ofNanos(BatchingPolicy.MAX_TIMEOUT_NS).plusMillis(1));
    assertThat(readers.get(1).nextTick).isEqualTo(endTick - 2);
    simulation.runFor(Duration.ofNanos(BatchingPolicy.MAX_TIMEOUT_NS));

    assertThat(readers.get(1).nextTick).isEqualTo(endTick - 1);
  }

  @Test
  void neitherHoldsNorRelaysBetweenMachines() {
    isOneMachine = false;
    startNodes(RELAYED_STREAM_COUNT);

    publishStreams(1);

    assertThat(directBatchCount).isEqualTo(PUBLISHERS.size() * SUBSCRIBERS.size());
  }

  @Test
  void relaysEveryLiveEntry() {
    startNodes(RELAYED_STREAM_COUNT);

    publishTicks(10);

    assertThat(directBatchCount).isZero();
    assertThat(outvotedNodes).isEmpty();
  }

  @Test
  void delaysNoTickWhileAnyOneGatewayOrPublisherIsCutOff() {
    startNodes(RELAYED_STREAM_COUNT);

    for (String node : Stream.concat(GATEWAYS.stream(), PUBLISHERS.stream()).toList()) {
      Runnable heal = simulation.getNetwork().partitionNodes(List.of(node), false);
      publishTicks(10);
      heal.run();
      publishTicks(20);
    }
  }

  @Test
  void outvotesAGatewayThatCorruptsEntries() {
    startNodes(RELAYED_STREAM_COUNT);
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (sender.equals("gateway-1")
                  && message instanceof StreamMessage.Entries(byte[] batch, int sizeBytes)) {
                // The last payload byte precedes the address.
                batch[sizeBytes - Integer.BYTES - 1]++;
              }
              return true;
            });

    publishTicks(1);

    assertThat(outvotedNodes).containsExactly("worker-1");
  }

  @Test
  void sendsEachRelayOneCopyOfAnEntryForAllItsDestinations() {
    startNodes(RELAYED_STREAM_COUNT);
    Map<Boolean, Integer> bytesByIsForwarded = new TreeMap<>();
    simulation
        .getNetwork()
        .addFilter(
            (sender, _, message) -> {
              if (message instanceof StreamMessage.Entries(_, int sizeBytes)) {
                bytesByIsForwarded.merge(GATEWAYS.contains(sender), sizeBytes, Integer::sum);
              }
              return true;
            });
    publishTicks(1);
    assertThat(bytesByIsForwarded.get(false)).isLessThan(bytesByIsForwarded.get(true) / 3);
  }

  @Test
  void outvotesTheLastOfThreeCopiesOncePerSweep() {
    startNodes(RELAYED_STREAM_COUNT);
    wrongPublisher = PUBLISHERS.getLast();
    assertThat(countTicksWithOutvote(16)).isBetween(4, 5);
  }

  @Test
  void masksAndOutvotesAWrongFirstCopyAtEveryTick() {
    startNodes(RELAYED_STREAM_COUNT);
    wrongPublisher = PUBLISHERS.getFirst();
    assertThat(countTicksWithOutvote(8)).isEqualTo(8);
  }

  @Test
  void acceptsRelayedCopiesOnlyFromGateways() {
    startNodes(DIRECT_STREAM_COUNT);
    Entry entry = new Entry();
    entry.setHeader(endTick, 1, FIRST_TICK, 0);
    entry.value().wrap(ValueKind.PRESENT, new byte[] {(byte) endTick}, 0, 1);
    EntryBatch batch = new EntryBatch();
    PUBLISHERS.forEach(name -> batch.addEntry(0, 0, RelayRouter.getAddress(name), entry));

    batch.sendTo(
        (bytes, sizeBytes) -> {
          Message message = new StreamMessage.Entries(bytes, sizeBytes);
          simulation.getNetwork().sendMessage(WORKERS.getLast(), SUBSCRIBERS.getFirst(), message);
          return true;
        });
    simulation.runFor(Duration.ofMillis(2));

    assertThat(readers.getFirst().nextTick).isEqualTo(endTick);
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private void startNodes(int newStreamCount) {
    streamCount = newStreamCount;
    simulation.setOneMachine(isOneMachine);
    simulation.getNetwork().setConditions(new SimulatedNetwork.Conditions(100_000, 100_001, 0, 0));
    Stream.concat(WORKERS.stream(), GATEWAYS.stream())
        .forEach(name -> simulation.addNode(name, HubRole::new).start());
    simulation.runFor(Duration.ofSeconds(1));
    publishTicks(20);
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              boolean isDirect = WORKERS.contains(sender) && WORKERS.contains(receiver);
              directBatchCount += isDirect && message instanceof StreamMessage.Entries ? 1 : 0;
              return true;
            });
  }

  private int countTicksWithOutvote(int tickCount) {
    int outvoteCount = 0;
    for (int index = 0; index < tickCount; index++) {
      publishTicks(1);
      outvoteCount += outvotedNodes.remove(wrongPublisher) ? 1 : 0;
      assertThat(outvotedNodes).isEmpty();
    }
    return outvoteCount;
  }

  /** Each tick must arrive within its period. */
  private void publishTicks(int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      publishStreams(streamCount);
      simulation.runFor(Duration.ofMillis(47));
      assertAllTicksReceived();
    }
  }

  /** Publishes the next tick of the first {@code count} streams, each in its own turn. */
  private void publishStreams(int count) {
    long tick = endTick++;
    for (int index = 0; index < count; index++) {
      int streamId = index;
      for (String name : PUBLISHERS) {
        HubRole role = requireNonNull(roles.get(name));
        simulation.getNode(name).execute(() -> role.publishEntry(streamId, tick));
        // Makes the copies arrive in the order of PUBLISHERS.
        simulation.runFor(Duration.ofNanos(100));
      }
      simulation.runFor(Duration.ofNanos(100_000));
    }
  }

  private void assertAllTicksReceived() {
    assertThat(readers.stream().map(reader -> reader.nextTick).distinct()).containsExactly(endTick);
  }

  private static final class CheckingReader implements StreamReader {
    private long nextTick = FIRST_TICK;

    @Override
    public long getRequiredTick(Subscription subscription) {
      return nextTick;
    }

    @Override
    public void handleEntries(Subscription subscription) {
      for (Entry entry = new Entry(); subscription.read(nextTick, entry); nextTick++) {
        assertThat(entry.value().copyPayload()).isEqualTo(new byte[] {(byte) nextTick});
      }
    }
  }

  private record ClusterTransport(Transport delegate) implements Transport {
    @Override
    public void send(String peer, TrafficClass trafficClass, Message message) {
      delegate.send(peer, trafficClass, message);
    }

    @Override
    public boolean isWritable(String peer, TrafficClass trafficClass) {
      return delegate.isWritable(peer, trafficClass);
    }

    @Override
    public boolean isColocated(String peer) {
      return delegate.isColocated(peer);
    }

    @Override
    public List<String> getNodeNames(NodeRole role) {
      return role == NodeRole.GATEWAY ? GATEWAYS : WORKERS;
    }
  }

  private final class HubRole implements Role, StreamListener {
    private final String name;
    private final StreamHub hub;
    private final List<StreamBuffer> buffers = new ArrayList<>();
    private final List<Publication> publications = new ArrayList<>();

    HubRole(Environment environment) {
      name = environment.nodeName();
      hub =
          new StreamHub(
              new Environment(
                  name,
                  environment.clock(),
                  environment.scheduler(),
                  new ClusterTransport(environment.transport()),
                  environment.storage(),
                  environment.random()),
              this);
      roles.put(name, this);
    }

    void publishEntry(int streamId, long tick) {
      Entry entry = new Entry();
      entry.setHeader(tick, 1, FIRST_TICK, 0);
      byte[] payload = {(byte) (name.equals(wrongPublisher) ? ~tick : tick)};
      entry.value().wrap(ValueKind.PRESENT, payload, 0, 1);
      buffers.get(streamId).append(entry);
      publications.get(streamId).publish(entry);
    }

    @Override
    public void start() {
      hub.start();
      hub.setDeadlineUs(100_000);
      int[] streamIds = IntStream.range(0, streamCount).toArray();
      hub.setRoutes(List.of(new StreamRoute(PUBLISHERS, true, streamIds)));
      for (int streamId : streamIds) {
        if (PUBLISHERS.contains(name)) {
          buffers.add(hub.createBuffer(16));
          buffers.getLast().reset(FIRST_TICK);
          publications.add(hub.publish(streamId, buffers.getLast()));
          publications.getLast().setStage(1);
          publications.getLast().setReplicaIndex(PUBLISHERS.indexOf(name), PUBLISHERS.size());
        } else if (SUBSCRIBERS.contains(name)) {
          readers.add(new CheckingReader());
          hub.subscribe(streamId, readers.getLast());
        }
      }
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
    public void handleOutvoted(int streamId, long tick) {
      outvotedNodes.add(name);
    }
  }
}
