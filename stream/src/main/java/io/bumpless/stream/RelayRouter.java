package io.bumpless.stream;

import io.bumpless.model.NodeRole;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Routes a worker's live entries to other workers through gateways. Where dozens of workers on one
 * machine all send to each other, that takes a third of the messages (journal/dense-traffic.md).
 *
 * <p>The gateways form three disjoint lanes, and each replica of a component uses another lane. So
 * a gateway that fails or goes wrong affects one copy of an entry, as a worker does. Requests and
 * retransmissions are never relayed.
 */
final class RelayRouter {
  static final int LANE_COUNT = 3;

  /** Gives each lane a spare gateway. */
  private static final int MIN_GATEWAY_COUNT = 2 * LANE_COUNT;

  private final Environment environment;
  private final Function<String, PeerOutbox> outboxFinder;
  private final Int2ObjectHashMap<String> workerNamesByAddress = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<PeerOutbox> workersByAddress = new Int2ObjectHashMap<>();
  private final IntHashSet gatewayAddresses = new IntHashSet();
  private List<String> gatewayNames = List.of();
  private long clusterRevision = -1;
  private boolean hasDistinctAddresses;
  private boolean isGateway;
  private boolean hasRelayedEntry;

  RelayRouter(Environment environment, Function<String, PeerOutbox> outboxFinder) {
    this.environment = environment;
    this.outboxFinder = outboxFinder;
    followCluster();
  }

  /** Returns how a relayed entry names a worker. Unlike an index, it outlives the cluster file. */
  static int getAddress(String nodeName) {
    return nodeName.hashCode();
  }

  /** Returns true if this node forwards the entries that have an address. */
  boolean isGateway() {
    return isGateway;
  }

  /** Adopts the nodes of a new revision of the cluster file. */
  void followCluster() {
    Transport transport = environment.transport();
    if (clusterRevision != transport.getClusterRevision()) {
      clusterRevision = transport.getClusterRevision();
      gatewayNames = transport.getNodeNames(NodeRole.GATEWAY);
      gatewayNames.forEach(name -> gatewayAddresses.add(getAddress(name)));
      isGateway = gatewayNames.contains(environment.nodeName());
      List<String> workerNames = transport.getNodeNames(NodeRole.WORKER);
      workerNames.forEach(name -> workerNamesByAddress.put(getAddress(name), name));
      hasDistinctAddresses =
          workerNamesByAddress.size() == workerNames.size()
              && !workerNamesByAddress.containsKey(EntryBatch.NO_ADDRESS);
    }
  }

  /** Sets the next hop of each lane towards each of {@code peers}. */
  void updateNextHops(List<PeerOutbox> peers, boolean isRelayingUseful) {
    List<PeerOutbox> gateways = new ArrayList<>();
    for (int index = 0; isRelayingUseful && index < gatewayNames.size(); index++) {
      gateways.add(outboxFinder.apply(gatewayNames.get(index)));
    }
    boolean isRelaying = hasDistinctAddresses && gateways.size() >= MIN_GATEWAY_COUNT;
    for (PeerOutbox peer : peers) {
      boolean isRelayed =
          isRelaying && peer.isColocated() && workerNamesByAddress.containsKey(peer.address);
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        peer.nextHops[lane] = isRelayed ? chooseNextHop(peer, lane, gateways) : peer;
      }
    }
  }

  /** Passes {@code entry} from {@code source} on to the worker at {@code address}, or drops it. */
  void forwardEntry(PeerOutbox source, int address, int streamId, int stage, Entry entry) {
    hasRelayedEntry = true;
    PeerOutbox destination = findWorker(address);
    if (destination != null && destination.isWritable()) {
      destination.addForwardedEntry(streamId, stage, source, entry);
    }
  }

  /** Returns true if a relayed entry has arrived since the last call. */
  boolean takeRelayActivity() {
    boolean hadRelayedEntry = hasRelayedEntry;
    hasRelayedEntry = false;
    return hadRelayedEntry;
  }

  /** Returns null unless {@code relay} is a gateway, or one worker could cast several votes. */
  @Nullable PeerOutbox findPublisher(PeerOutbox relay, int address) {
    hasRelayedEntry = true;
    return gatewayAddresses.contains(relay.address) ? findWorker(address) : null;
  }

  private @Nullable PeerOutbox findWorker(int address) {
    PeerOutbox worker = workersByAddress.get(address);
    String name = worker == null ? workerNamesByAddress.get(address) : null;
    if (name != null) {
      worker = outboxFinder.apply(name);
      workersByAddress.put(address, worker);
    }
    return worker;
  }

  /** All publishers prefer the same gateway, so that a worker receives one batch per lane. */
  private static PeerOutbox chooseNextHop(PeerOutbox worker, int lane, List<PeerOutbox> gateways) {
    int laneWidth = gateways.size() / LANE_COUNT;
    for (int attempt = 0; attempt < laneWidth; attempt++) {
      int column = Math.floorMod((long) worker.address + attempt, laneWidth);
      PeerOutbox gateway = gateways.get(column * LANE_COUNT + lane);
      if (gateway.isColocated() && gateway.isWritable()) {
        return gateway;
      }
    }
    return worker;
  }
}
