package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Interpreter;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.model.HeldValue;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.model.plan.NetworkGraph;
import io.bumpless.protocol.api.NetworkHistory.ComponentVersion;
import io.bumpless.protocol.api.SignalStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The values of signals, as their senders were told that they were sealed. A probe's output depends
 * on each value that it holds, so equal commands show that nothing else was applied.
 */
final class SignalHistory {
  private record Slot(String signal, long tick) {}

  private final List<SignalStatus> statuses;
  private final Set<String> sentSignals = new TreeSet<>();
  private final Map<Slot, SignalStatus> statusesBySlot = new HashMap<>();
  private final NavigableMap<Long, NetworkGraph> graphsByTick = new TreeMap<>();

  private final Map<Long, List<ComponentVersion>> versionsByFirstTick;

  /** By signal and by consumer, the newest origin tick that a component of that name has held. */
  private final Map<String, Map<String, Long>> heldTicksBySignal = new HashMap<>();

  /** Each value is one number, and each substation names its group. */
  SignalHistory(
      List<SignalStatus> statuses,
      List<ComponentVersion> versions,
      List<SimulatedOperator.Activation> activations) {
    this.statuses = statuses;
    versionsByFirstTick =
        versions.stream().collect(Collectors.groupingBy(ComponentVersion::firstTick));
    for (SimulatedOperator.Activation activation : activations) {
      graphsByTick.put(
          activation.status().activationTick(), new NetworkGraph(activation.network()));
    }
    for (SignalStatus status : statuses) {
      sentSignals.add(status.submission().signal());
      for (long tick : Set.copyOf(status.ticksByGroup().values())) {
        if (statusesBySlot.put(new Slot(status.submission().signal(), tick), status) != null) {
          throw new AssertionError("P4: two values of a signal share a tick: " + status);
        }
      }
    }
  }

  /** Gives the versions that start at {@code tick} the initial values that the managers logged. */
  void putInitialValues(Interpreter interpreter, long tick) {
    for (ComponentVersion version : versionsByFirstTick.getOrDefault(tick, List.of())) {
      if (!version.initialValues().isEmpty()) {
        version.initialValues().forEach(this::checkWasSealed);
        interpreter.getState(version.definition().name()).putHeldValues(version.initialValues());
      }
    }
  }

  private void checkWasSealed(String signal, HeldValue value) {
    if (statuses.stream()
        .filter(status -> status.submission().signal().equals(signal))
        .filter(status -> !status.ticksByGroup().isEmpty())
        .noneMatch(
            status -> value.equals(new HeldValue(status.originTick(), encodeValue(status))))) {
      throw new AssertionError(
          "P4: no group has sealed the initial value of %s with originTick=%d"
              .formatted(signal, value.originTick()));
    }
  }

  /**
   * Checks that no consumer has run {@code tick} on an older value than one that a component of its
   * name has held since the signal was declared. Call it after each tick.
   */
  void checkHeldValues(Interpreter interpreter, long tick) {
    NetworkGraph graph = getGraph(tick);
    heldTicksBySignal.keySet().removeIf(signal -> !graph.isSignal(signal));
    for (String signal : sentSignals) {
      for (String consumer : graph.getDelayedConsumers(signal)) {
        HeldValue held = interpreter.getState(consumer).getHeldValues().get(signal);
        long originTick = held == null ? 0 : held.originTick();
        Long previousTick =
            heldTicksBySignal
                .computeIfAbsent(signal, _ -> new HashMap<>())
                .put(consumer, originTick);
        if (previousTick != null && originTick < previousTick) {
          throw new AssertionError(
              "P4: at tick=%d, %s holds a superseded value of %s: originTick=%d follows %d"
                  .formatted(tick, consumer, signal, originTick, previousTick));
        }
      }
    }
  }

  /** Returns what some group has sealed for {@code signal} into {@code tick}, or null. */
  byte @Nullable [] findSealedPayload(String signal, long tick) {
    SignalStatus status = statusesBySlot.get(new Slot(signal, tick));
    if (status == null) {
      return null;
    }
    byte[] payload = encodeValue(status);
    Value value = new Value();
    value.wrap(ValueKind.PRESENT, payload, 0, payload.length);
    return HeldValue.encode(status.originTick(), value);
  }

  /** Returns true if only other groups than that of {@code consumer} have sealed a value. */
  boolean isSealedElsewhere(String signal, String consumer, long tick) {
    SignalStatus status = statusesBySlot.get(new Slot(signal, tick));
    return status != null && !reachesConsumer(status, consumer, tick);
  }

  /**
   * Checks that each consumer of the last network has got the value of a signal since it began to
   * read it, if all consumers of its time got that value.
   */
  void checkFinalValues() {
    Map<String, SignalStatus> newestBySignal = new HashMap<>();
    statuses.stream()
        .filter(status -> !status.ticksByGroup().isEmpty() && !isRefresh(status))
        .forEach(status -> newestBySignal.put(status.submission().signal(), status));
    for (SignalStatus newest : newestBySignal.values()) {
      String signal = newest.submission().signal();
      boolean isRetained =
          newest.state() == SignalStatus.State.APPLIED
              && graphsByTick.tailMap(newest.originTick()).values().stream()
                  .allMatch(graph -> graph.isSignal(signal));
      for (String consumer : listConsumers(newest, Long.MAX_VALUE)) {
        if (isRetained && !holdsValue(consumer, newest)) {
          throw new AssertionError("P4: " + consumer + " lacks the current value " + newest);
        }
      }
    }
  }

  private boolean holdsValue(String consumer, SignalStatus value) {
    long firstTick = findFirstReadTick(consumer, value, Long.MAX_VALUE);
    if (startsWithValue(consumer, value, Long.MAX_VALUE)) {
      return true;
    }
    for (SignalStatus status : statuses) {
      for (long tick : status.ticksByGroup().values()) {
        if (status.submission().signal().equals(value.submission().signal())
            && status.originTick() == value.originTick()
            && tick >= firstTick
            && reachesConsumer(status, consumer, tick)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns the tick since which {@code consumer} reads the signal of {@code value}, as of {@code
   * lastTick}.
   */
  private long findFirstReadTick(String consumer, SignalStatus value, long lastTick) {
    long firstTick = 0;
    for (long tick : graphsByTick.headMap(lastTick, true).descendingKeySet()) {
      if (!listConsumers(value, tick).contains(consumer)) {
        break;
      }
      firstTick = tick;
    }
    return firstTick;
  }

  /**
   * Returns true if {@code consumer}, as of {@code lastTick}, had {@code value} as its initial
   * value.
   */
  private boolean startsWithValue(String consumer, SignalStatus value, long lastTick) {
    return versionsByFirstTick
        .getOrDefault(findFirstReadTick(consumer, value, lastTick), List.of())
        .stream()
        .filter(version -> version.definition().name().equals(consumer))
        .map(version -> version.initialValues().get(value.submission().signal()))
        .anyMatch(initial -> initial != null && initial.originTick() == value.originTick());
  }

  private static byte[] encodeValue(SignalStatus status) {
    return new SignalSpec(status.submission().signal(), SignalSpec.Type.NUMBER)
        .encodeValue(status.submission().value());
  }

  private static boolean isRefresh(SignalStatus status) {
    return status.submission().user().equals(LogEntry.Origin.MANAGER);
  }

  /** Checks that no consumer gets a value twice, and that all get an applied one. */
  void checkDeliveries() {
    for (SignalStatus status : statuses) {
      SortedSet<Long> ticks = new TreeSet<>(status.ticksByGroup().values());
      Set<String> reached = new HashSet<>();
      for (long tick : ticks) {
        for (String consumer : listConsumers(status, tick)) {
          if (reachesConsumer(status, consumer, tick) && !reached.add(consumer)) {
            throw new AssertionError("P4: " + consumer + " gets a value twice: " + status);
          }
        }
      }
      if (status.state() == SignalStatus.State.APPLIED) {
        Set<String> expected =
            new HashSet<>(
                listConsumers(status, isRefresh(status) ? ticks.getFirst() : status.originTick()));
        expected.retainAll(listConsumers(status, ticks.getLast()));
        if (isRefresh(status)) {
          // Its first offer may precede a later activation, whose consumers start with the value.
          expected.removeIf(consumer -> startsWithValue(consumer, status, ticks.getFirst()));
        }
        if (!reached.containsAll(expected)) {
          throw new AssertionError("P4: only " + reached + " get an applied value: " + status);
        }
      }
    }
  }

  private boolean reachesConsumer(SignalStatus status, String consumer, long tick) {
    NetworkGraph graph = getGraph(tick);
    String source = consumer;
    while (graph.findSubstation(source) == null) {
      source = graph.getInputs(source).getFirst();
    }
    String group = requireNonNull(graph.findSubstation(source)).group();
    return Objects.equals(status.ticksByGroup().get(requireNonNull(group)), tick);
  }

  private List<String> listConsumers(SignalStatus status, long tick) {
    return getGraph(tick).getDelayedConsumers(status.submission().signal());
  }

  private NetworkGraph getGraph(long tick) {
    return Objects.requireNonNullElse(graphsByTick.floorEntry(tick), graphsByTick.firstEntry())
        .getValue();
  }
}
