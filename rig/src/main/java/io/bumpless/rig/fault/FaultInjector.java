package io.bumpless.rig.fault;

import static java.util.Objects.requireNonNull;

import io.bumpless.rig.WallClock;
import io.bumpless.rig.cluster.LocalNode;
import io.bumpless.rig.cluster.TargetCluster;
import io.bumpless.rig.history.FaultRecord;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.FaultEffect;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.runtime.simulation.StallSchedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Injects faults into a {@link TargetCluster} from outside its processes, and records them.
 * Thread-safe.
 */
public final class FaultInjector {
  /** Lets a node catch up after the pause for its copy, before a peer is paused. */
  private static final Duration COPY_INTERVAL = Duration.ofMillis(300);

  /** A step that ends a fault. */
  interface Undo {
    void run() throws IOException;
  }

  /** A fault in progress. */
  public static final class Injection {
    private final String name;
    private final List<String> nodes;
    private final long startedUs = WallClock.getUnixUs();
    private final List<Undo> undoSteps = new ArrayList<>();

    private Injection(String name, List<String> nodes) {
      this.name = name;
      this.nodes = nodes;
    }
  }

  private final TargetCluster cluster;
  private final long seed;
  private final Consumer<String> progress;
  private final Map<String, Queue<Path>> staleCopies = new ConcurrentHashMap<>();
  private final List<Injection> injections = new ArrayList<>();
  private final List<FaultRecord> records = new ArrayList<>();

  public FaultInjector(TargetCluster cluster, long seed, Consumer<String> progress) {
    this.cluster = cluster;
    this.seed = seed;
    this.progress = progress;
  }

  /**
   * Copies a data directory for each node that each stale_disk fault of {@code scenario} can hit.
   */
  public void copyDisks(Scenario scenario) throws IOException, InterruptedException {
    for (Action.Fault fault : scenario.getFaults()) {
      if (fault.effect().needsDiskCopy()) {
        for (String name : fault.getCandidateNodes(scenario.cluster())) {
          LocalNode node = cluster.getNode(name);
          Path copy = node.createScratchPath();
          DiskCopier.copyDirectory(node.process(), node.dataDirectory(), copy);
          staleCopies.computeIfAbsent(name, _ -> new ConcurrentLinkedQueue<>()).add(copy);
          Thread.sleep(COPY_INTERVAL);
        }
      }
    }
  }

  public synchronized Injection startFault(FaultEffect effect, List<String> names) {
    Injection injection = new Injection(effect.getName(), names);
    List<LocalNode> nodes = names.stream().distinct().map(cluster::getNode).toList();
    switch (effect) {
      case FaultEffect.Kill(FaultEffect.Disk disk) -> {
        for (String name : new LinkedHashSet<>(names)) {
          cluster.getNode(name).process().kill();
          injection.undoSteps.add(() -> restartNode(name, disk));
        }
      }
      case FaultEffect.Pause() -> {
        for (LocalNode node : nodes) {
          node.process().pause();
          injection.undoSteps.add(node.process()::resume);
        }
      }
      case FaultEffect.Stall(double scale) -> {
        for (String name : new LinkedHashSet<>(names)) {
          var schedule =
              new StallSchedule(new SplittableRandom(seed + ((long) name.hashCode() << 32)), scale);
          injection.undoSteps.add(
              new Staller(cluster.getNode(name).process(), schedule)::stopStalls);
        }
      }
      case FaultEffect.ClockSkew(long offsetUs) -> {
        for (LocalNode node : nodes) {
          node.clock().addOffset(offsetUs);
          injection.undoSteps.add(() -> node.clock().addOffset(-offsetUs));
        }
      }
      case FaultEffect.LinkEffect link ->
          injection.undoSteps.add(cluster.applyLinkEffect(link, Set.copyOf(names))::run);
    }
    injections.add(injection);
    progress.accept("fault " + injection.name + " started: " + String.join(", ", names));
    return injection;
  }

  /** Undoes {@code injection}, unless it has ended already. */
  public synchronized void endFault(Injection injection) throws IOException {
    if (injections.remove(injection)) {
      for (Undo step : injection.undoSteps) {
        step.run();
      }
      records.add(
          new FaultRecord(
              injection.name, injection.nodes, injection.startedUs, WallClock.getUnixUs()));
      progress.accept("fault " + injection.name + " ended: " + String.join(", ", injection.nodes));
    }
  }

  /** Undoes the faults in progress, and returns the record of every fault. */
  public synchronized List<FaultRecord> endAllFaults() throws IOException {
    while (!injections.isEmpty()) {
      endFault(injections.getFirst());
    }
    return records.stream().sorted(Comparator.comparingLong(FaultRecord::startedUs)).toList();
  }

  private void restartNode(String name, FaultEffect.Disk disk) throws IOException {
    LocalNode node = cluster.getNode(name);
    if (disk != FaultEffect.Disk.CURRENT) {
      node.process().awaitExit();
      // Deleting gigabytes now would delay the other nodes' syncs.
      Files.move(node.dataDirectory(), node.createScratchPath());
      if (disk == FaultEffect.Disk.STALE) {
        Files.move(requireNonNull(staleCopies.get(name)).remove(), node.dataDirectory());
      } else {
        Files.createDirectory(node.dataDirectory());
      }
    }
    node.process().restart();
  }
}
