package io.bumpless.gateway.sealing;

import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNetwork;
import io.bumpless.runtime.simulation.SimulatedNetwork.Conditions;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Injects overlapping faults and changes. Its only limit is the one that safety assumes: a gateway
 * loses its disk only after the last one that did has recovered.
 */
final class RandomFaults {
  private final SealingCluster cluster;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private final int maxDurationMs;
  private final Map<String, MemoryStorage> oldDisks = new HashMap<>();
  private final List<Consumer<SimulatedNode>> actions = new ArrayList<>();
  private @Nullable SimulatedNode lastDiskLoser;

  RandomFaults(SealingCluster cluster) {
    this.cluster = cluster;
    network = cluster.simulation.getNetwork();
    random = cluster.simulation.splitRandom();
    maxDurationMs = 30 << random.nextInt(7);
    List<Consumer<SimulatedNode>> allActions =
        List.of(
            this::crashGateway,
            this::crashDuringSync,
            this::replaceDisk,
            this::copyDisk,
            this::pauseGateway,
            this::partitionGateway,
            this::cutLink,
            this::degradeLinks,
            this::skewClock,
            this::slowDisk,
            _ -> cluster.gateways.forEach(this::crashGateway),
            _ -> silenceSubstations(),
            _ -> interruptActivation(),
            _ -> cluster.producer.setDelaysUs(-20_000, 20_000L << random.nextInt(4)),
            _ ->
                changeMembers(
                    random.nextInt(cluster.manager.getGroups().size()), random.nextInt(2, 4)),
            _ -> cluster.feed.setSenderCount(random.nextInt(1, 3)),
            _ -> cluster.feed.setConnectedMask(random.nextInt(InputFeed.ALL_PRESENT_MASK + 1)),
            _ -> cluster.manager.advanceCuts());
    // Each seed has its own weights, because frequent outages hide the races between the others.
    for (Consumer<SimulatedNode> action : allActions) {
      actions.addAll(Collections.nCopies(random.nextInt(3) * random.nextInt(1, 4), action));
    }
    actions.addAll(Collections.nCopies(3, _ -> startChange()));
  }

  /** Injects {@code actionCount} faults and changes, and runs until every fault has ended. */
  void injectFaults(int actionCount) {
    int linkEpochInterval = random.nextInt(1, 5);
    cluster.manager.setLinkEpochs(epoch -> epoch > 1 && epoch % linkEpochInterval != 0);
    cluster.feed.setOmissionProbability(random.nextInt(3) * 0.3);
    for (int index = 0; index < actionCount; index++) {
      actions.get(random.nextInt(actions.size())).accept(chooseGateway());
      cluster.simulation.runFor(
          Duration.ofNanos(random.nextLong(maxDurationMs * 100_000L + 60_000_000)));
    }
    cluster.runForMs(maxDurationMs);
    cluster.feed.setOmissionProbability(0);
    cluster.feed.setSenderCount(1);
    cluster.producer.setDelaysUs(-5_000, -5_000);
    // A group whose members all work does not shrink.
    for (int index = 0; index < cluster.manager.getGroups().size(); index++) {
      if (cluster.manager.getGroups().get(index).target().gateways().size() < 3) {
        changeMembers(index, 3);
      }
    }
  }

  private void crashGateway(SimulatedNode gateway) {
    gateway.crash();
    scheduleUndo(gateway::start);
  }

  private void crashDuringSync(SimulatedNode gateway) {
    gateway.crashAtNextSync();
    scheduleUndo(
        () -> {
          gateway.crash();
          gateway.start();
        });
  }

  private void replaceDisk(SimulatedNode gateway) {
    if (cluster.gateways.size() > 1 && (lastDiskLoser == null || cluster.isVoter(lastDiskLoser))) {
      lastDiskLoser = gateway;
      crashGateway(gateway);
      gateway.setStorage(
          Objects.requireNonNullElseGet(oldDisks.remove(gateway.getName()), MemoryStorage::new));
    }
  }

  private void copyDisk(SimulatedNode gateway) {
    oldDisks.put(gateway.getName(), gateway.getStorage().copyAfterPowerLoss(random));
  }

  private void pauseGateway(SimulatedNode gateway) {
    gateway.setPaused(true);
    scheduleUndo(() -> gateway.setPaused(false));
  }

  private void partitionGateway(SimulatedNode gateway) {
    scheduleUndo(
        network.partitionNodes(
            List.of(gateway.getName(), chooseGateway().getName()), random.nextBoolean()));
  }

  private void cutLink(SimulatedNode gateway) {
    String peer = chooseGateway().getName();
    scheduleUndo(
        network.addFilter(
            (sender, receiver, _) -> !sender.equals(gateway.getName()) || !receiver.equals(peer)));
  }

  private void degradeLinks(SimulatedNode gateway) {
    network.setNodeConditions(
        gateway.getName(),
        new Conditions(100_000, 5_000_000L << random.nextInt(7), random.nextDouble(0.3), 0.1));
    scheduleUndo(() -> network.setNodeConditions(gateway.getName(), null));
  }

  private void skewClock(SimulatedNode gateway) {
    gateway.setClockOffsetUs(random.nextLong(-2_000_000, 2_000_000) >> random.nextInt(7));
    scheduleUndo(() -> gateway.setClockOffsetUs(0));
  }

  private void slowDisk(SimulatedNode gateway) {
    gateway.setMaxTaskNs(10_000_000L << random.nextInt(5));
    scheduleUndo(() -> gateway.setMaxTaskNs(1_000_000));
  }

  private void startChange() {
    if (cluster.manager.isApplied() && random.nextInt(4) == 0) {
      cluster.manager.addGroup();
    }
    cluster.manager.commitEpoch();
  }

  /** Any gateways become the members, also while an earlier change is unfinished. */
  private void changeMembers(int groupIndex, int memberCount) {
    List<String> names =
        new ArrayList<>(cluster.gateways.stream().map(SimulatedNode::getName).toList());
    Collections.shuffle(names, random);
    cluster.manager.changeMembers(
        groupIndex, List.copyOf(names.subList(0, Math.min(names.size(), memberCount))));
  }

  private void silenceSubstations() {
    cluster.feed.setSentMask(0);
    scheduleUndo(() -> cluster.feed.setSentMask(InputFeed.ALL_PRESENT_MASK));
  }

  /** The outage is sealed as a range of empty ticks, which may span the decision tick. */
  private void interruptActivation() {
    startChange();
    cluster.runForMs(random.nextInt(50, 250));
    cluster.gateways.forEach(this::slowDisk);
    cluster.gateways.forEach(random.nextBoolean() ? this::crashGateway : this::pauseGateway);
  }

  private SimulatedNode chooseGateway() {
    return cluster.gateways.get(random.nextInt(cluster.gateways.size()));
  }

  private void scheduleUndo(Runnable undo) {
    cluster.simulation.schedule(
        random.nextLong(maxDurationMs * 1_000_000L) >> random.nextInt(3), undo);
  }
}
