package io.bumpless.rig.verify;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.Interpreter;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Value;
import io.bumpless.model.plan.Regions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs one {@link Interpreter} per core, each on whole regions. Only delayed inputs cross regions,
 * so the shards synchronize once per tick.
 */
final class ShardedInterpreter implements AutoCloseable {
  private final List<Interpreter> shards = new ArrayList<>();
  private final Map<String, Interpreter> shardsByName = new HashMap<>();
  private final Map<String, byte[]> dueOutputs = new HashMap<>();
  private Set<String> delayedProducers = Set.of();

  /** Takes all {@code networks} that will run, so that no state has to move between shards. */
  ShardedInterpreter(
      List<Network> networks,
      int maxShardCount,
      Function<ComponentDefinition, ComponentCode> codeProvider) {
    Regions regions = new Regions();
    Set<String> names = new LinkedHashSet<>();
    for (Network network : networks) {
      regions.addNetwork(network, SubstationSpec::name);
      network.substations().forEach(substation -> names.add(substation.name()));
      network.components().forEach(component -> names.add(component.name()));
    }
    Map<String, Integer> regionIndexes = new HashMap<>();
    for (String name : names) {
      int shardIndex =
          regionIndexes.computeIfAbsent(regions.getKey(name), _ -> regionIndexes.size())
              % maxShardCount;
      if (shardIndex == shards.size()) {
        shards.add(new Interpreter(codeProvider));
      }
      shardsByName.put(name, shards.get(shardIndex));
    }
  }

  void switchNetwork(Network network) {
    Set<String> heldNames = network.findHeldNames();
    for (Interpreter shard : shards) {
      shard.switchNetwork(
          new Network(
              network.timing(),
              network.substations().stream()
                  .filter(substation -> getShard(substation.name()) == shard)
                  .toList(),
              network.components().stream()
                  .filter(component -> getShard(component.name()) == shard)
                  .map(ShardedInterpreter::removeBusyTime)
                  .toList()),
          heldNames);
    }
    delayedProducers =
        network.components().stream()
            .flatMap(component -> component.definition().delayedInputs().stream())
            .collect(Collectors.toCollection(HashSet::new));
    network.signals().forEach(signal -> delayedProducers.remove(signal.name()));
  }

  void runTick(long tick, Map<String, byte[]> payloads, BiPredicate<String, String> isLinkAbsent) {
    dueOutputs.clear();
    for (String producer : delayedProducers) {
      dueOutputs.compute(producer, (_, _) -> getShard(producer).findDueOutput(producer, tick));
    }
    shards.parallelStream()
        .forEach(shard -> shard.runTick(tick, payloads::get, isLinkAbsent, dueOutputs::get));
  }

  /** Returns true if an output of {@code producer} was due at its consumers in the last tick. */
  boolean hadDueOutput(String producer) {
    return dueOutputs.containsKey(producer);
  }

  Value getCommand(String substation) {
    return getShard(substation).getCommand(substation);
  }

  @Override
  public void close() {
    shards.forEach(Interpreter::close);
  }

  private Interpreter getShard(String name) {
    return requireNonNull(shardsByName.get(name), name);
  }

  /** The built-in probe's {@code busy_us} consumes CPU time, and does not affect its output. */
  private static ComponentSpec removeBusyTime(ComponentSpec component) {
    ComponentDefinition definition = component.definition();
    if (definition.artifactSha256() != null || !definition.type().equals("probe")) {
      return component;
    }
    SortedMap<String, String> params = new TreeMap<>(definition.params());
    params.remove("busy_us");
    return new ComponentSpec(
        definition.withParams(params), component.replicas(), component.nodes());
  }
}
