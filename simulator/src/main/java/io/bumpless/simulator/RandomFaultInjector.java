package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Topology;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.SimulatedNode;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Injects random faults, each of which ends by itself. */
final class RandomFaultInjector {
  private static final long MIN_DURATION_NS = 20_000_000;
  private static final long MAX_SHORT_DURATION_NS = 3_000_000_000L;

  /** Long enough for the manager to repair the replicas of the node. */
  static final long MAX_LONG_DURATION_NS = 20_000_000_000L;

  private static final long MAX_CLOCK_OFFSET_US = 2_000_000;
  private static final SimulatedNetwork.Conditions BAD_LINK =
      new SimulatedNetwork.Conditions(100_000, 120_000_000, 0.2, 0.1);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final RunLog log;
  private final RandomGenerator random;
  private final Set<String> faultyNodes = new HashSet<>();
  private final Map<String, MemoryStorage> oldDisks = new HashMap<>();
  private long lastFaultEndNs;

  RandomFaultInjector(Simulation simulation, SimulatedCluster cluster, RunLog log) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.log = log;
    random = simulation.splitRandom();
  }

  boolean isHealedFor(Duration duration) {
    return faultyNodes.isEmpty() && simulation.getNowNs() - lastFaultEndNs >= duration.toNanos();
  }

  /** Takes the copies that {@link Fault#OLD_DISK} restores. */
  void copyDisks() {
    for (Topology.Node node : cluster.getTopology().nodes()) {
      oldDisks.put(
          node.name(), simulation.getNode(node.name()).getStorage().copyAfterPowerLoss(random));
    }
  }

  Topology.Node chooseNode() {
    List<Topology.Node> nodes = cluster.getTopology().nodes();
    return nodes.get(random.nextInt(nodes.size()));
  }

  Fault chooseFault(List<Fault> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  void crashAllNodes() {
    log.incrementCounter("fault TOTAL_OUTAGE");
    cluster.getTopology().nodes().forEach(node -> injectFault(node.name(), Fault.CRASH));
  }

  void injectFault(String name, Fault fault) {
    if (!faultyNodes.add(name)) {
      return;
    }
    long durationNs =
        random.nextLong(
            MIN_DURATION_NS, random.nextInt(6) == 0 ? MAX_LONG_DURATION_NS : MAX_SHORT_DURATION_NS);
    log.addEvent(fault + " of " + name + " for " + durationNs / 1_000_000 + " ms");
    log.incrementCounter("fault " + fault);
    Runnable endFault = startFault(simulation.getNode(name), fault);
    simulation.schedule(
        durationNs,
        () -> {
          log.addEvent(fault + " of " + name + " ends");
          faultyNodes.remove(name);
          lastFaultEndNs = simulation.getNowNs();
          endFault.run();
        });
  }

  private List<String> choosePeers(String node) {
    return cluster.getTopology().nodes().stream()
        .map(Topology.Node::name)
        .filter(peer -> !peer.equals(node) && random.nextBoolean())
        .toList();
  }

  /** Returns the action that ends the fault. */
  private Runnable startFault(SimulatedNode node, Fault fault) {
    return switch (fault) {
      case CRASH, EMPTY_DISK, OLD_DISK -> {
        node.crash();
        if (fault != Fault.CRASH) {
          node.setStorage(
              fault == Fault.EMPTY_DISK
                  ? new MemoryStorage()
                  : requireNonNull(oldDisks.get(node.getName()))
                      .copyAfterPowerLoss(new SplittableRandom(0)));
        }
        yield node::start;
      }
      case KILL -> {
        node.killProcess();
        yield node::start;
      }
      case CORRUPT_DISK -> {
        node.crash();
        node.getStorage().flipRandomBit(random);
        yield node::start;
      }
      case CRASH_IN_SYNC, FULL_DISK, FAILED_SYNC -> {
        switch (fault) {
          case FULL_DISK -> node.getStorage().rejectWrites();
          case FAILED_SYNC -> node.getStorage().rejectSyncs();
          default -> node.crashAtNextSync();
        }
        yield () -> {
          node.crash();
          node.start();
        };
      }
      case PAUSE -> {
        node.setPaused(true);
        yield () -> node.setPaused(false);
      }
      case PARTITION, ONE_WAY_PARTITION ->
          cluster.isolateNode(node.getName(), fault == Fault.ONE_WAY_PARTITION);
      case PARTIAL_PARTITION -> {
        List<String> lostReceivers = choosePeers(node.getName());
        List<String> lostSenders =
            random.nextBoolean() ? lostReceivers : choosePeers(node.getName());
        log.addEvent(
            node.getName()
                + " cannot send to "
                + lostReceivers
                + " or receive from "
                + lostSenders);
        yield simulation
            .getNetwork()
            .addFilter(
                (sender, receiver, _) ->
                    !(sender.equals(node.getName()) && lostReceivers.contains(receiver))
                        && !(receiver.equals(node.getName()) && lostSenders.contains(sender)));
      }
      case BAD_LINK -> {
        simulation.getNetwork().setNodeConditions(node.getName(), BAD_LINK);
        yield () -> simulation.getNetwork().setNodeConditions(node.getName(), null);
      }
      case CLOCK_ERROR -> {
        node.setClockOffsetUs(random.nextLong(-MAX_CLOCK_OFFSET_US, MAX_CLOCK_OFFSET_US));
        yield () -> node.setClockOffsetUs(0);
      }
    };
  }
}
