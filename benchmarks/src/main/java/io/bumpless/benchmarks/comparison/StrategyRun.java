package io.bumpless.benchmarks.comparison;

import io.bumpless.engine.Interpreter;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.rig.WallClock;
import io.bumpless.rig.history.CycleRow;
import io.bumpless.rig.scenario.Action;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.scenario.Trigger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;

/** Plays a scenario's load and changes against a {@link Strategy}, and checks every command. */
public final class StrategyRun {
  /** The load ends this long after the last change, which shows the recovery from it. */
  private static final long TRAILING_LOAD_US = 3_000_000;

  private StrategyRun() {}

  /**
   * Runs {@code scenario} until shortly after its last change.
   *
   * @throws IllegalStateException if a command is missing or differs from sequential replay
   */
  public static Trace runScenario(Strategy strategy, Scenario scenario) throws Exception {
    checkScenario(scenario);
    Timing timing = scenario.getTiming();
    Load load = new Load(scenario, timing.getTickAt(WallClock.getUnixUs()) + 1);
    CycleLog log = new CycleLog(load.getInitialNetwork());
    Map<Long, Network> networksByTick =
        new HashMap<>(Map.of(load.firstTick(), load.getInitialNetwork()));
    List<Trace.Change> changes = new ArrayList<>();
    long measuredFromTick;
    long lastTick;
    try (Strategy.RunningNetwork running = strategy.startNetwork(load, log)) {
      measuredFromTick = timing.getTickAt(WallClock.getUnixUs() + scenario.warmupUs()) + 1;
      // Changes start in the middle of a period, which is the mean for an operator's submissions.
      long originUs = timing.getStartUs(measuredFromTick) + timing.getStartUs(1) / 2;
      for (Scenario.Event event : scenario.events()) {
        Action.Change change = (Action.Change) event.action();
        Callable<Strategy.Activation> preparedChange = running.prepareChange(change.getNetwork());
        // The backlog of the start or of the previous change must not count against this one.
        log.awaitTick(timing.getTickAt(WallClock.getUnixUs()) + 1);
        WallClock.sleepUntil(
            Math.max(
                originUs + event.trigger().delayUs(),
                WallClock.getUnixUs() + 2 * timing.deadlineUs()));
        long submittedUs = WallClock.getUnixUs();
        Strategy.Activation activation = preparedChange.call();
        changes.add(
            new Trace.Change(
                change.id(), submittedUs, WallClock.getUnixUs(), activation.stoppedCount()));
        networksByTick.put(activation.tick(), change.getNetwork());
        // Preparing the next change must not compete with the cycles of this one's window.
        log.awaitTick(timing.getTickAt(WallClock.getUnixUs() + timing.deadlineUs()));
      }
      lastTick =
          timing.getTickAt(
              WallClock.getUnixUs() + Math.min(TRAILING_LOAD_US, scenario.durationUs()));
      log.awaitTick(lastTick);
    }
    FreedMemory.release(Long.MAX_VALUE);
    verifyCommands(load, lastTick, networksByTick, log);
    return new Trace(log, measuredFromTick, lastTick, changes);
  }

  /** Refuses a scenario with anything but timed changes that keep the wiring. */
  public static void checkScenario(Scenario scenario) {
    Network initial = scenario.initial().getNetwork();
    for (Scenario.Event event : scenario.events()) {
      if (!(event.trigger() instanceof Trigger.AtTime
          && event.action() instanceof Action.Change change)) {
        throw new IllegalArgumentException("a comparison takes only changes with at_s");
      }
      Network target = change.getNetwork();
      if (!getWiring(target).equals(getWiring(initial))
          || !target.substations().equals(initial.substations())) {
        throw new IllegalArgumentException(
            "change id="
                + change.id()
                + " alters the wiring; a comparison only swaps, migrates and moves");
      }
    }
  }

  private static Map<String, List<String>> getWiring(Network network) {
    return network.components().stream()
        .collect(
            Collectors.toMap(ComponentSpec::name, component -> component.definition().inputs()));
  }

  private static void verifyCommands(
      Load load, long lastTick, Map<Long, Network> networksByTick, CycleLog log) {
    try (Interpreter interpreter = new Interpreter(_ -> ComponentCode.getBuiltIn())) {
      for (long tick = load.firstTick(); tick <= lastTick; tick++) {
        Optional.ofNullable(networksByTick.get(tick)).ifPresent(interpreter::switchNetwork);
        interpreter.runTick(tick, load.createPayloads(tick)::get, (_, _) -> true);
        for (SubstationSpec substation : load.getInitialNetwork().substations()) {
          long expectedCrc =
              CycleRow.computeCrc(interpreter.getCommand(substation.name()).copyPayload());
          CycleLog.Delivery delivery = log.findDelivery(substation.name(), tick);
          if (delivery == null || delivery.crc() != expectedCrc) {
            throw new IllegalStateException(
                "substation=%s received %s at tick=%d; sequential replay gives crc=%d"
                    .formatted(substation.name(), delivery, tick, expectedCrc));
          }
        }
      }
    }
  }
}
