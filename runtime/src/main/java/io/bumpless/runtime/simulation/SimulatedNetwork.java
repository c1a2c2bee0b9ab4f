package io.bumpless.runtime.simulation;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.Transport.TrafficClass;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongBiFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Carries encoded messages between the nodes of a {@link Simulation}, with faults. */
public final class SimulatedNetwork {
  private static final Codec<Message> CODEC = Codec.of(Message.class);
  private static final int PACKET_PAYLOAD_BYTES = 1448;
  private static final long MIN_SLOW_SEND_NS = 50_000_000;

  /** What happens to each message. Independent delays reorder messages. */
  public record Conditions(
      long minDelayNs, long maxDelayNs, double lossProbability, double duplicateProbability) {
    public static final Conditions HEALTHY = new Conditions(100_000, 400_000, 0, 0);
  }

  /** Sees every message before it is encoded, so it can also corrupt a payload. */
  @FunctionalInterface
  public interface Filter {
    /** Returns false to drop the message. */
    boolean acceptMessage(String sender, String receiver, Message message);
  }

  private record ConnectionId(String sender, String receiver, TrafficClass trafficClass) {}

  private final Simulation simulation;
  private final SplittableRandom random;
  private final List<Filter> filters = new ArrayList<>();
  private final Map<String, Conditions> nodeConditions = new HashMap<>();
  private final Map<String, Map<String, Long>> lastArrivalsNs = new HashMap<>();
  private final Map<String, Long> sendBytesPerSecond = new HashMap<>();
  private final Map<String, Long> sendEndsNs = new HashMap<>();
  private final Map<ConnectionId, LossyConnection> lossyConnections = new HashMap<>();

  /** When the last bulk message that is slow to send has left, by sender and receiver. */
  private final Map<List<String>, Long> slowSendEndsNs = new HashMap<>();

  private final CRC32C trafficChecksum = new CRC32C();
  private Conditions conditions = Conditions.HEALTHY;
  private ToLongBiFunction<String, String> linkDelaysNs = (_, _) -> 0;
  private double packetLossProbability;

  SimulatedNetwork(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Sets the conditions of all links. Only {@link Conditions#HEALTHY} keeps messages in order. */
  public void setConditions(Conditions conditions) {
    this.conditions = conditions;
  }

  /** Overrides the conditions of the links of {@code node}; null removes the override. */
  public void setNodeConditions(String node, @Nullable Conditions override) {
    nodeConditions.compute(node, (_, _) -> override);
  }

  /** Adds a constant one-way delay, by sender and receiver, to that of the conditions. */
  public void setLinkDelaysNs(ToLongBiFunction<String, String> linkDelaysNs) {
    this.linkDelaysNs = linkDelaysNs;
  }

  /**
   * Loses each packet between two nodes with {@code probability}. Unlike a loss of {@link
   * Conditions}, that only delays the connection until TCP has retransmitted the packet.
   */
  public void setPacketLossProbability(double probability) {
    packetLossProbability = probability;
  }

  /** Limits what {@code node} sends to other nodes. Its messages wait in one queue. */
  public void setSendRate(String node, long bytesPerSecond) {
    sendBytesPerSecond.put(node, bytesPerSecond);
  }

  /** Adds {@code filter}, and returns the action that removes it. */
  public Runnable addFilter(Filter filter) {
    filters.add(filter);
    return () -> filters.remove(filter);
  }

  /**
   * Cuts {@code nodes} off from all others, and returns the action that heals the partition.
   *
   * @param isOneWay true if the nodes still receive
   */
  public Runnable partitionNodes(Collection<String> nodes, boolean isOneWay) {
    return addFilter(
        (sender, receiver, _) ->
            nodes.contains(sender) == nodes.contains(receiver)
                || (isOneWay && nodes.contains(receiver)));
  }

  /** Returns a checksum of every message so far. It is equal for equal seeds. */
  public long getTrafficChecksum() {
    return trafficChecksum.getValue();
  }

  public void sendMessage(String sender, String receiver, Message message) {
    sendMessage(sender, receiver, TrafficClass.CYCLE, message);
  }

  void sendMessage(String sender, String receiver, TrafficClass trafficClass, Message message) {
    boolean isAccepted = true;
    for (int i = 0; i < filters.size(); i++) {
      isAccepted &= filters.get(i).acceptMessage(sender, receiver, message);
    }
    byte[] bytes = CODEC.encode(message);
    trafficChecksum.update(bytes);
    Conditions link =
        sender.equals(receiver)
            ? Conditions.HEALTHY
            : nodeConditions.getOrDefault(
                sender, nodeConditions.getOrDefault(receiver, conditions));
    if (isAccepted && random.nextDouble() >= link.lossProbability()) {
      ConnectionId connection = new ConnectionId(sender, receiver, trafficClass);
      scheduleArrival(connection, bytes, link);
      if (random.nextDouble() < link.duplicateProbability()) {
        scheduleArrival(connection, bytes, link);
      }
    }
  }

  boolean hasLinkDelay(String sender, String receiver) {
    return linkDelaysNs.applyAsLong(sender, receiver) > 0;
  }

  /** See {@link io.bumpless.runtime.Transport#getBulkProgress}. */
  long getBulkProgress(String node, String peer) {
    long nowNs = simulation.getNowNs();
    return Math.min(nowNs, slowSendEndsNs.getOrDefault(List.of(node, peer), 0L))
        + Math.min(nowNs, slowSendEndsNs.getOrDefault(List.of(peer, node), 0L));
  }

  /** Returns a copy of {@code message} that shares no buffer with it. */
  static Message copyMessage(Message message) {
    return CODEC.decode(CODEC.encode(message));
  }

  /** Returns the time at which the last byte of a message has left {@code sender}. */
  private long reserveSendTimeNs(String sender, String receiver, int sizeBytes) {
    Long bytesPerSecond = sendBytesPerSecond.get(sender);
    long nowNs = simulation.getNowNs();
    if (bytesPerSecond == null || sender.equals(receiver)) {
      return nowNs;
    }
    long startNs = Math.max(nowNs, sendEndsNs.getOrDefault(sender, nowNs));
    long endNs = startNs + sizeBytes * 1_000_000_000L / bytesPerSecond;
    sendEndsNs.put(sender, endNs);
    return endNs;
  }

  private void scheduleArrival(ConnectionId connection, byte[] bytes, Conditions link) {
    String sender = connection.sender();
    String receiver = connection.receiver();
    long sendEndNs = reserveSendTimeNs(sender, receiver, bytes.length);
    if (connection.trafficClass() == TrafficClass.BULK
        && sendEndNs - simulation.getNowNs() >= MIN_SLOW_SEND_NS) {
      slowSendEndsNs.put(List.of(sender, receiver), sendEndNs);
    }
    long arrivalNs =
        sendEndNs
            + linkDelaysNs.applyAsLong(sender, receiver)
            + random.nextLong(link.minDelayNs(), link.maxDelayNs() + 1);
    if (link.equals(Conditions.HEALTHY)) {
      arrivalNs =
          lastArrivalsNs
              .computeIfAbsent(sender, _ -> new HashMap<>())
              .merge(receiver, arrivalNs, Math::max);
    }
    long delayNs = arrivalNs - simulation.getNowNs();
    Runnable delivery =
        () -> {
          SimulatedProcess process = simulation.findProcess(receiver);
          if (process != null) {
            process.deliverMessage(sender, CODEC.decode(bytes));
          }
        };
    if (packetLossProbability == 0 || sender.equals(receiver) || !link.equals(Conditions.HEALTHY)) {
      simulation.schedule(delayNs, delivery);
      return;
    }
    int packetCount = Math.ceilDiv(bytes.length, PACKET_PAYLOAD_BYTES);
    boolean isLost = random.nextDouble() >= Math.pow(1 - packetLossProbability, packetCount);
    lossyConnections
        .computeIfAbsent(connection, _ -> new LossyConnection(simulation))
        .sendMessage(delayNs, isLost, delivery);
  }
}
