package io.bumpless.cli.history;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Interpreter;
import io.bumpless.engine.State;
import io.bumpless.model.SubstationSpec;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.NetworkHistory.ComponentVersion;
import io.bumpless.protocol.api.StoredSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recomputes one region tick by tick, with the changes that it went through. */
final class RegionReplay implements AutoCloseable {
  private static final long READ_US_PER_TICK = 200;
  private static final long DOWNLOAD_BYTES_PER_US = 50;

  private final ReplayStart start;
  private final ReplaySources sources;
  private final Set<String> requiredNames;
  private final Interpreter interpreter;
  private final Set<Long> switchTicks = new HashSet<>();
  private Set<String> heldNames = Set.of();
  private NetworkHistory running;
  private long tick;

  RegionReplay(ReplayStart start, ReplaySources sources, Set<String> requiredNames) {
    this.requiredNames = requiredNames;
    this.start = start;
    this.sources = sources;
    interpreter = new Interpreter(sources::loadCode);
    tick = start.tick();
    running = selectRunningVersions();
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
    switchNetwork();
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

  /** Estimates the time to load the snapshots and to run up to {@code lastTick}. */
  Duration estimateDuration(long lastTick) {
    long durationUs = (lastTick - tick) * READ_US_PER_TICK;
    for (ComponentVersion version : start.region().components()) {
      if (requiredNames.contains(version.definition().name())) {
        long tickCount =
            Math.min(version.endTick(), lastTick) - Math.max(version.firstTick(), tick);
        List<StoredSnapshot> copies = start.snapshotsByStream().get(version.streamId());
        durationUs +=
            tickCount * version.definition().computeMeanStepUs()
                + (copies == null ? 0 : copies.getFirst().sizeBytes() / DOWNLOAD_BYTES_PER_US);
      }
    }
    return Duration.ofNanos(TimeUnit.MICROSECONDS.toNanos(durationUs));
  }

  /** Returns the last tick that has run. */
  long getTick() {
    return tick;
  }

  /** Returns the versions of {@link #getTick}. */
  NetworkHistory getRunningVersions() {
    return running;
  }

  Set<String> getHeldNames() {
    return heldNames;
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

  /** Returns the components that have no output for the delayed consumers of the next tick. */
  Stream<String> listComponentsWithoutOutput() {
    return running.components().stream()
        .map(version -> version.definition().name())
        .filter(name -> interpreter.findDueOutput(name, tick + 1) == null);
  }

  /** Passes each component that has failed by itself at this tick, and why, to {@code consumer}. */
  void reportFailures(BiConsumer<String, String> consumer) {
    for (ComponentVersion version : running.components()) {
      String name = version.definition().name();
      String cause = interpreter.getFailure(name);
      if (cause != null) {
        consumer.accept(name, cause);
      }
    }
  }

  @Override
  public void close() {
    interpreter.close();
  }

  private NetworkHistory selectRunningVersions() {
    return start
        .region()
        .selectTicks(tick, tick)
        .selectVersions(version -> requiredNames.contains(version.definition().name()), _ -> true);
  }

  private void switchNetwork() {
    NetworkHistory versions = start.region().selectTicks(tick, tick);
    heldNames = versions.findHeldNames();
    interpreter.switchNetwork(
        ReplayScope.selectComponents(versions.toNetwork(), requiredNames), heldNames);
  }

  private void switchVersions() {
    Set<String> previousNames =
        running.components().stream()
            .map(version -> version.definition().name())
            .collect(Collectors.toSet());
    running = selectRunningVersions();
    switchNetwork();
    for (ComponentVersion version : running.components()) {
      String name = version.definition().name();
      if (version.firstTick() == tick
          && version.startsFromInitialState()
          && previousNames.contains(name)) {
        interpreter.replaceState(
            name, interpreter.getInstance(name).createState().runToCompletion());
      }
      if (version.firstTick() == tick) {
        interpreter.getState(name).putHeldValues(version.initialValues());
      }
    }
  }
}
