package io.bumpless.cli.history;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Interpreter;
import io.bumpless.engine.State;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.NetworkHistory.ComponentVersion;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Recomputes one region tick by tick, with the changes that it went through. */
final class RegionReplay implements AutoCloseable {
  private final ReplayStart start;
  private final ReplaySources sources;
  private final Interpreter interpreter;
  private final Set<Long> switchTicks = new HashSet<>();
  private NetworkHistory running;
  private long tick;

  RegionReplay(ReplayStart start, ReplaySources sources) {
    this.start = start;
    this.sources = sources;
    interpreter = new Interpreter(sources::loadCode);
    tick = start.tick();
    running = start.region().selectTicks(tick, tick);
    start
        .region()
        .components()
        .forEach(
            version -> Collections.addAll(switchTicks, version.firstTick(), version.endTick()));
    start
        .region()
        .groups()
        .forEach(
            version -> Collections.addAll(switchTicks, version.firstTick(), version.endTick()));
  }

  /** Loads the state after the start tick. Returns false if a snapshot no longer exists. */
  boolean loadSnapshots() throws IOException {
    interpreter.switchNetwork(running.toNetwork());
    for (ComponentVersion version : running.components()) {
      Optional<State> state =
          sources.downloadState(requireNonNull(start.snapshotsByStream().get(version.streamId())));
      if (state.isEmpty()) {
        return false;
      }
      interpreter.replaceState(version.definition().name(), state.get());
    }
    return true;
  }

  /** Returns the last tick that has run. */
  long getTick() {
    return tick;
  }

  /** Returns the versions of {@link #getTick}. */
  NetworkHistory getRunningVersions() {
    return running;
  }

  Interpreter getInterpreter() {
    return interpreter;
  }

  List<SubstationSpec> getAllSubstations() {
    return start.region().toNetwork().substations();
  }

  /** Runs the next tick, and returns what was recorded of it. */
  RecordedTick runNextTick(RecordedTicks recordedTicks) throws IOException {
    tick++;
    if (switchTicks.contains(tick)) {
      switchVersions();
    }
    RecordedTick recorded = recordedTicks.readTick(running.groups(), tick);
    recorded.runOn(interpreter);
    return recorded;
  }

  /** Passes each component that has failed by itself at this tick, and why, to {@code consumer}. */
  void reportFailures(BiConsumer<String, String> consumer) {
    for (ComponentVersion version : running.components()) {
      String name = version.definition().name();
      String cause =
          interpreter.getOutput(name).kind() == ValueKind.FAILED
              ? interpreter.getInstance(name).getLastFailure()
              : null;
      if (cause != null) {
        consumer.accept(name, cause);
      }
    }
  }

  @Override
  public void close() {
    interpreter.close();
  }

  private void switchVersions() {
    Set<String> previousNames =
        running.components().stream()
            .map(version -> version.definition().name())
            .collect(Collectors.toSet());
    running = start.region().selectTicks(tick, tick);
    interpreter.switchNetwork(running.toNetwork());
    for (ComponentVersion version : running.components()) {
      String name = version.definition().name();
      if (version.firstTick() == tick
          && version.startsFromInitialState()
          && previousNames.contains(name)) {
        interpreter.replaceState(
            name, interpreter.getInstance(name).createState().runToCompletion());
      }
    }
  }
}
