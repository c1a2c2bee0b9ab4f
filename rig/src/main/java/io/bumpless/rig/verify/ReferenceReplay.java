package io.bumpless.rig.verify;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.loader.CodeResolver;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.rig.history.AbsentLinkRow;
import io.bumpless.rig.scenario.Scenario;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** Recomputes a run tick by tick, switching networks at the reported activation ticks. */
final class ReferenceReplay implements AutoCloseable {
  private record Link(String producer, String consumer) {}

  private final Deque<Activation> pendingActivations;
  private final Set<AbsentLinkRow> absentLinks;
  private final CodeResolver codeResolver;
  private final ShardedInterpreter interpreter;
  private final Set<Long> activeEpochs = new HashSet<>();
  private final Map<String, Long> minimumEpochs = new HashMap<>();
  private Network network;

  private Set<String> substations = Set.of();
  private Set<Link> links = Set.of();

  private int linkCount;
  private int droppedLinkCount;

  ReferenceReplay(
      Scenario scenario, List<Activation> activations, List<AbsentLinkRow> absentLinks) {
    Map<String, byte[]> artifacts = scenario.getArtifacts();
    this.codeResolver = new CodeResolver(sha256 -> requireNonNull(artifacts.get(sha256)));
    this.interpreter =
        new ShardedInterpreter(
            activations.stream().map(Activation::network).toList(),
            Runtime.getRuntime().availableProcessors(),
            codeResolver::resolveCode);
    this.network = new Network(scenario.getTiming(), List.of(), List.of());
    this.pendingActivations = new ArrayDeque<>(activations);
    this.absentLinks = new HashSet<>(absentLinks);
  }

  /** Runs the next tick on the accepted payloads, by substation. */
  void runTick(long tick, Map<String, byte[]> payloads) {
    Set<Link> previousLinks = links;
    while (!pendingActivations.isEmpty() && pendingActivations.getFirst().tick() <= tick) {
      switchNetwork(pendingActivations.removeFirst());
    }
    BiPredicate<String, String> isAbsent =
        (producer, consumer) -> absentLinks.contains(new AbsentLinkRow(tick, producer, consumer));
    interpreter.runTick(tick, payloads, isAbsent);
    List<Link> expectedLinks =
        links.stream()
            .filter(link -> previousLinks.contains(link) && interpreter.hadDueOutput(link.producer))
            .toList();
    linkCount = expectedLinks.size();
    droppedLinkCount =
        (int)
            expectedLinks.stream()
                .filter(link -> isAbsent.test(link.producer, link.consumer))
                .count();
  }

  /** Returns the command at the last tick; absent if the network does not have the substation. */
  Value getCommand(String substation) {
    return hasSubstation(substation) ? interpreter.getCommand(substation) : new Value();
  }

  boolean hasSubstation(String substation) {
    return substations.contains(substation);
  }

  /** Records the tag of a command. Returns false if the epoch is not active yet, or is outdated. */
  boolean advanceEpoch(String substation, long epoch) {
    if (!activeEpochs.contains(epoch) || epoch < minimumEpochs.getOrDefault(substation, epoch)) {
      return false;
    }
    minimumEpochs.put(substation, epoch);
    return true;
  }

  Timing getTiming() {
    return network.timing();
  }

  /** Returns the count of delayed inputs at the last tick whose producers had an output. */
  int getLinkCount() {
    return linkCount;
  }

  /** Returns how many of {@link #getLinkCount} were nevertheless absent. */
  int getDroppedLinkCount() {
    return droppedLinkCount;
  }

  @Override
  public void close() {
    interpreter.close();
  }

  private void switchNetwork(Activation activation) {
    activeEpochs.add(activation.epoch());
    activation
        .findAffectedSubstations(network)
        .forEach(name -> minimumEpochs.put(name, activation.epoch()));
    network = activation.network();
    codeResolver.retainJars(
        network.components().stream()
            .map(component -> component.definition().artifactSha256())
            .filter(Objects::nonNull)
            .collect(Collectors.toSet()));
    interpreter.switchNetwork(network);
    substations =
        network.substations().stream().map(SubstationSpec::name).collect(Collectors.toSet());
    links =
        network.components().stream()
            .flatMap(
                consumer ->
                    consumer.definition().delayedInputs().stream()
                        .map(producer -> new Link(producer, consumer.name())))
            .collect(Collectors.toSet());
  }
}
