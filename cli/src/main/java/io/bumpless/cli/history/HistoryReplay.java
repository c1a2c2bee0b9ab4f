package io.bumpless.cli.history;

import static java.util.Objects.requireNonNull;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.HeldValue;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Value;
import io.bumpless.model.plan.Regions;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.api.StoredSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recomputes a range of past ticks in this process, and compares it with the recorded commands. */
final class HistoryReplay implements AutoCloseable {
  /**
   * The result of {@code bumpless replay}.
   *
   * @param candidate null without a candidate network
   * @param failures the first failure of each component in the range
   */
  record Result(
      long fromTick,
      long toTick,
      Comparison recomputed,
      @Nullable Comparison candidate,
      List<Failure> failures) {}

  /** A step that threw or exhausted its budget. */
  record Failure(String component, long tick, String cause) {}

  private final NetworkHistory history;
  private final ReplaySources sources;
  private final RecordedTicks recordedTicks;
  private final long fromTick;
  private final long toTick;
  private final List<RegionReplay> regions = new ArrayList<>();
  private final Map<String, RegionReplay> regionsBySubstation = new HashMap<>();
  private final Map<String, Failure> failures = new LinkedHashMap<>();
  private Set<String> requiredNames = Set.of();
  private @Nullable Duration maxRegionDuration;

  HistoryReplay(
      NetworkHistory history,
      ReplaySources sources,
      RecordedTicks.PageSource gateways,
      long fromTick,
      long toTick) {
    this.history = history.selectTicks(0, toTick);
    this.sources = sources;
    this.recordedTicks = new RecordedTicks(gateways, toTick);
    this.fromTick = fromTick;
    this.toTick = toTick;
  }

  /** Returns the substations that were in the network at some tick of the range. */
  Set<String> getSubstations() {
    return history.selectTicks(fromTick, toTick).toNetwork().substations().stream()
        .map(SubstationSpec::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns the outputs at the first tick of the components upstream of {@code substation}.
   *
   * @param maxDuration null for no limit
   * @throws CommandException if that is impossible, would take longer than {@code maxDuration}, or
   *     does not give the recorded command
   */
  Map<String, ComponentOutput> computeOutputs(String substation, @Nullable Duration maxDuration)
      throws IOException {
    maxRegionDuration = maxDuration;
    if (compareCycles(Set.of(substation), null, _ -> {}).recomputed().getDifferingCount() > 0) {
      throw new CommandException(
          ExitCode.FAILURE, "the recomputed command differs from the recorded one");
    }
    Map<String, ComponentOutput> outputs = new HashMap<>();
    for (RegionReplay region : regions) {
      for (NetworkHistory.ComponentVersion version : region.getRunningVersions().components()) {
        String name = version.definition().name();
        outputs.put(name, ComponentOutput.readOutput(region.getInterpreter(), name));
      }
    }
    return outputs;
  }

  /** Returns what each component held in the tick of {@link #computeOutputs}, by input name. */
  Map<String, Map<String, HeldValue>> collectHeldValues() {
    Map<String, Map<String, HeldValue>> valuesByConsumer = new HashMap<>();
    for (RegionReplay region : regions) {
      for (NetworkHistory.ComponentVersion version : region.getRunningVersions().components()) {
        String name = version.definition().name();
        valuesByConsumer.put(name, region.getInterpreter().getState(name).getHeldValues());
      }
    }
    return valuesByConsumer;
  }

  /** Compares the cycles of {@code substations}, and runs only what they depend on. */
  Result compareCycles(
      Set<String> substations, @Nullable Network candidate, Consumer<String> progressListener)
      throws IOException {
    Network running = history.selectTicks(fromTick - 1, toTick).toNetwork();
    requiredNames =
        ReplayScope.findRequiredNames(substations, history.toNetwork(), running, candidate);
    for (String substation : findRegionSubstations(running)) {
      prepareRegion(substation, progressListener);
    }
    Comparison recomputed = new Comparison();
    Comparison candidateComparison = new Comparison();
    try (CandidateReplay candidateReplay = new CandidateReplay(sources)) {
      if (candidate != null) {
        candidateReplay.activateCandidate(
            ReplayScope.selectComponents(
                history.selectTicks(fromTick - 1, fromTick - 1).toNetwork(), requiredNames),
            regions,
            ReplayScope.selectComponents(candidate, requiredNames),
            candidate.findHeldNames());
      }
      for (long tick = fromTick; tick <= toTick; tick++) {
        Set<String> silentProducers =
            candidate == null
                ? Set.of()
                : regions.stream()
                    .flatMap(RegionReplay::listComponentsWithoutOutput)
                    .collect(Collectors.toSet());
        RecordedTick recorded = runRegions(tick);
        compareTick(recorded, substations, this::getRecomputedCommand, recomputed);
        if (candidate != null) {
          candidateReplay.runTick(
              recorded.withoutAbsencesOf(silentProducers),
              regions.stream()
                  .flatMap(region -> region.getHeldNames().stream())
                  .collect(Collectors.toSet()));
          compareTick(recorded, substations, candidateReplay::getCommand, candidateComparison);
        }
      }
    }
    return new Result(
        fromTick,
        toTick,
        recomputed,
        candidate == null ? null : candidateComparison,
        List.copyOf(failures.values()));
  }

  @Override
  public void close() {
    regions.forEach(RegionReplay::close);
  }

  /** Returns the substations of each region of {@code running} that has a required name. */
  private List<String> findRegionSubstations(Network running) {
    Regions partition = new Regions();
    partition.addNetwork(running, spec -> requireNonNull(spec.group()));
    List<String> substations = running.substations().stream().map(SubstationSpec::name).toList();
    Set<String> requiredKeys =
        Stream.concat(substations.stream(), running.components().stream().map(ComponentSpec::name))
            .filter(requiredNames::contains)
            .map(partition::getKey)
            .collect(Collectors.toSet());
    return substations.stream()
        .filter(name -> requiredKeys.contains(partition.getKey(name)))
        .toList();
  }

  /** Brings the region of {@code substation} to its state just before the range. */
  private void prepareRegion(String substation, Consumer<String> progressListener)
      throws IOException {
    if (regionsBySubstation.containsKey(substation)) {
      return;
    }
    RegionReplay region = loadRegion(substation);
    region
        .getAllSubstations()
        .forEach(member -> regionsBySubstation.putIfAbsent(member.name(), region));
    progressListener.accept(
        "the region of %s starts from %s after tick %d"
            .formatted(
                substation,
                region.getRunningVersions().components().isEmpty()
                    ? "its initial state"
                    : "snapshots",
                region.getTick()));
    while (region.getTick() < fromTick - 1) {
      region.runNextTick(recordedTicks);
    }
  }

  private RegionReplay loadRegion(String substation) throws IOException {
    NetworkHistory related = ReplayStart.selectRegion(history, substation);
    List<StoredSnapshot> snapshots = new ArrayList<>(sources.findSnapshots(related, fromTick - 1));
    while (true) {
      ReplayStart start =
          ReplayStart.findNewest(related, substation, snapshots, fromTick, toTick)
              .orElseThrow(
                  () ->
                      new CommandException(
                          ExitCode.FAILURE,
                          "the region of %s has no starting state: no running workers have all its snapshots of one tick before %d, or a saved state replaced a component's between those and tick %d"
                              .formatted(substation, fromTick, toTick)));
      regions.add(new RegionReplay(start, sources, requiredNames));
      Duration duration = regions.getLast().estimateDuration(toTick);
      if (maxRegionDuration != null && duration.compareTo(maxRegionDuration) > 0) {
        throw new CommandException(
            ExitCode.FAILURE,
            "recomputing them can take "
                + duration.toSeconds()
                + " s; pass --outputs to wait for that");
      }
      if (regions.getLast().loadSnapshots()) {
        return regions.getLast();
      }
      regions.removeLast().close();
      snapshots.removeIf(snapshot -> snapshot.tick() == start.tick());
    }
  }

  private RecordedTick runRegions(long tick) throws IOException {
    RecordedTick recorded = new RecordedTick(tick);
    for (RegionReplay region : regions) {
      recorded.addAll(region.runNextTick(recordedTicks));
      region.reportFailures(
          (component, cause) ->
              failures.putIfAbsent(component, new Failure(component, tick, cause)));
    }
    return recorded;
  }

  private Value getRecomputedCommand(String substation) {
    return requireNonNull(regionsBySubstation.get(substation))
        .getInterpreter()
        .getCommand(substation);
  }

  private static void compareTick(
      RecordedTick recorded,
      Set<String> substations,
      Function<String, Value> computedCommands,
      Comparison comparison) {
    recorded
        .commands()
        .forEach(
            (substation, command) -> {
              if (substations.contains(substation)) {
                comparison.addCycle(
                    substation, recorded.tick(), command, computedCommands.apply(substation));
              }
            });
  }
}
