package io.bumpless.runtime.simulation;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.NodeRole;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs roles on one thread in virtual time. Every choice derives from the seed, so equal seeds give
 * equal runs. An exception that escapes a role ends the run with an {@link AssertionError}.
 */
public final class Simulation {
  /** The true Unix time at the start: a whole second in January 2027. */
  public static final long START_UNIX_US = 1_800_000_000_000_000L;

  private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNs != other.timeNs
          ? Long.compare(timeNs, other.timeNs)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedNode> nodes = new HashMap<>();
  private final Map<Enum<?>, Long> pathCounts = new HashMap<>();
  private Function<String, MemoryStorage.SyncListener> syncListeners = _ -> (_, _, _) -> {};
  private long nowNs;
  private long eventCount;
  private String activeNodeName = "";

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(this, random.split());
  }

  /** Adds a stopped node. {@code roleFactory} runs at each {@link SimulatedNode#start}. */
  public SimulatedNode addNode(String name, Function<Environment, ? extends Role> roleFactory) {
    SimulatedNode node = new SimulatedNode(this, name, roleFactory);
    nodes.put(name, node);
    return node;
  }

  public SimulatedNode getNode(String name) {
    return requireNonNull(nodes.get(name), name);
  }

  /** Returns the sorted names that start with that of {@code role}, such as {@code gateway-0}. */
  List<String> listNodeNames(NodeRole role) {
    String prefix = role.name().toLowerCase(Locale.ROOT) + "-";
    return nodes.keySet().stream().filter(name -> name.startsWith(prefix)).sorted().toList();
  }

  /** Sets the listener, by node name, of the disks of the processes that start from now on. */
  public void setSyncListeners(Function<String, MemoryStorage.SyncListener> listeners) {
    syncListeners = listeners;
  }

  Function<String, MemoryStorage.SyncListener> getSyncListeners() {
    return syncListeners;
  }

  public long getSeed() {
    return seed;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SplittableRandom splitRandom() {
    return random.split();
  }

  /** Returns the time since the start. */
  public long getNowNs() {
    return nowNs;
  }

  /** Returns the true time, from which a node's wall clock may differ. */
  public long getUnixUs() {
    return START_UNIX_US + nowNs / 1000;
  }

  public void schedule(long delayNs, Runnable action) {
    events.add(new Event(nowNs + Math.max(delayNs, 0), eventCount++, action));
  }

  /** Returns the node whose task is running, or an empty string. */
  public String getActiveNodeName() {
    return activeNodeName;
  }

  void setActiveNodeName(String name) {
    activeNodeName = name;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs events until {@code condition} holds; returns false if {@code timeout} passes first. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long endNs = nowNs + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeNs() > endNs) {
        nowNs = endNs;
        return false;
      }
      Event event = events.remove();
      nowNs = event.timeNs();
      activeNodeName = "";
      event.action().run();
    }
    return true;
  }

  /** Returns the seed and the time, for a failure message. */
  public String describeMoment() {
    return "seed " + seed + " at " + nowNs / 1_000_000 + " ms";
  }

  /**
   * Returns how often all nodes together took each rare path, by enum and constant name. The other
   * constants of an enum that was counted appear with 0.
   */
  public SortedMap<String, Long> getPathCounts() {
    SortedMap<String, Long> counts = new TreeMap<>();
    for (Enum<?> counted : pathCounts.keySet()) {
      Class<? extends Enum<?>> type = counted.getDeclaringClass();
      String typeName = type.getName().substring(type.getPackageName().length() + 1);
      for (Enum<?> path : type.getEnumConstants()) {
        counts.put(typeName.replace('$', '.') + " " + path, getPathCount(path));
      }
    }
    return counts;
  }

  public long getPathCount(Enum<?> path) {
    return pathCounts.getOrDefault(path, 0L);
  }

  void countPath(Enum<?> path) {
    pathCounts.merge(path, 1L, Long::sum);
  }

  @Nullable SimulatedProcess findProcess(String name) {
    SimulatedNode node = nodes.get(name);
    return node == null ? null : node.getProcess();
  }
}
