package io.bumpless.manager.planning;

import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Rollout;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.plan.Regions;
import io.bumpless.model.validation.NetworkValidator;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.RolloutRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Divides the edits of a rollout into waves, each of which leaves a valid network. */
public final class WavePlanner {

  /** The groups and edited entries of a region, or of regions that must change together. */
  private record Unit(Set<String> groupNames, List<String> entryNames) {}

  private WavePlanner() {}

  /**
   * Returns the waves that turn the running network into {@code network}, or throws an {@link
   * ApiException}.
   */
  public static List<Rollout.Wave> planWaves(
      RolloutRequest request, Deployment deployment, Network network, NetworkDiff diff) {
    List<String> errors = NetworkValidator.validate(network);
    if (!errors.isEmpty()) {
      throw new ApiException(ApiException.Code.INVALID, errors.getFirst());
    }
    if (!diff.oldTiming().equals(diff.newTiming())) {
      throw new ApiException(
          ApiException.Code.INVALID,
          "the timing applies to all regions at once, so it takes a change instead of a rollout");
    }
    if (diff.isEmpty()) {
      throw new ApiException(
          ApiException.Code.CONFLICT, "the running network has all edits of the rollout already");
    }
    List<Unit> units = findUnits(deployment, network, diff);
    for (String name : request.firstRegions().reversed()) {
      Unit first =
          units.stream()
              .filter(unit -> unit.groupNames().contains(name))
              .findFirst()
              .orElseThrow(
                  () ->
                      new ApiException(
                          ApiException.Code.INVALID, "the rollout edits no region " + name));
      units.remove(first);
      units.addFirst(first);
    }
    List<Rollout.Wave> waves = new ArrayList<>();
    for (int index = 0; index < units.size(); ) {
      List<Unit> members =
          units.stream().skip(index).limit(getWaveSize(request.waveSizes(), waves.size())).toList();
      waves.add(
          new Rollout.Wave(
              members.stream().map(unit -> unit.groupNames().iterator().next()).toList(),
              members.stream().flatMap(unit -> unit.entryNames().stream()).toList()));
      index += members.size();
    }
    return waves;
  }

  private static int getWaveSize(List<Integer> sizes, int waveIndex) {
    return sizes.isEmpty() ? 1 << waveIndex : sizes.get(Math.min(waveIndex, sizes.size() - 1));
  }

  private static List<Unit> findUnits(Deployment deployment, Network network, NetworkDiff diff) {
    Map<String, String> runningGroups = GroupPlanner.getGroupNames(deployment);
    Function<SubstationSpec, String> groupNames =
        substation ->
            substation.group() != null
                ? substation.group()
                : runningGroups.getOrDefault(
                    substation.name(), Deployment.AUTOMATIC_GROUP_PREFIX + substation.name());
    List<Network> networks = List.of(deployment.network(), network);
    Regions regions = new Regions();
    networks.forEach(version -> regions.addNetwork(version, groupNames));
    connectDelayedInputs(regions, diff);
    Map<String, Unit> unitsByKey = new LinkedHashMap<>();
    for (Network version : networks) {
      for (SubstationSpec substation : version.substations()) {
        unitsByKey
            .computeIfAbsent(
                regions.getKey(substation.name()),
                _ -> new Unit(new LinkedHashSet<>(), new ArrayList<>()))
            .groupNames()
            .add(groupNames.apply(substation));
      }
    }
    for (String name : new TreeSet<>(diff.collectNames())) {
      // Only a signal can be in no region. Any wave can then edit it.
      unitsByKey
          .getOrDefault(regions.getKey(name), unitsByKey.values().iterator().next())
          .entryNames()
          .add(name);
    }
    return unitsByKey.values().stream()
        .filter(unit -> !unit.entryNames().isEmpty())
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** A producer is added or removed in the same wave as the delayed inputs that name it. */
  private static void connectDelayedInputs(Regions regions, NetworkDiff diff) {
    Set<String> addedOrRemovedNames = diff.collectReplacedProducers();
    for (Network entries : List.of(diff.createOldEntries(), diff.createNewEntries())) {
      for (ComponentSpec consumer : entries.components()) {
        consumer.definition().delayedInputs().stream()
            .filter(addedOrRemovedNames::contains)
            .forEach(producer -> regions.connect(producer, consumer.name()));
      }
    }
  }
}
