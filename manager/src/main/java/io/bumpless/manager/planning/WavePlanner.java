package io.bumpless.manager.planning;

import io.bumpless.manager.planning.RolloutUnits.Unit;
import io.bumpless.manager.state.Deployment;
import io.bumpless.manager.state.Rollout;
import io.bumpless.model.Network;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.model.validation.NetworkValidator;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.RolloutRequest;
import java.util.ArrayList;
import java.util.List;

/** Divides the edits of a rollout into waves, each of which leaves a valid network. */
public final class WavePlanner {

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
    List<Unit> units = new ArrayList<>(new RolloutUnits(deployment, network, diff).listUnits());
    for (String name : request.firstRegions().reversed()) {
      Unit first =
          units.stream()
              .filter(unit -> unit.areaNames().contains(name))
              .findFirst()
              .orElseThrow(
                  () ->
                      new ApiException(
                          ApiException.Code.INVALID,
                          "the rollout edits no region or area  " + name));
      units.remove(first);
      units.addFirst(first);
    }
    List<Rollout.Wave> waves = new ArrayList<>();
    for (int index = 0; index < units.size(); ) {
      List<Unit> members =
          units.stream().skip(index).limit(getWaveSize(request.waveSizes(), waves.size())).toList();
      waves.add(
          new Rollout.Wave(
              members.stream().map(unit -> unit.areaNames().getFirst()).toList(),
              members.stream().flatMap(unit -> unit.entryNames().stream()).toList()));
      index += members.size();
    }
    return waves;
  }

  private static int getWaveSize(List<Integer> sizes, int waveIndex) {
    return sizes.isEmpty() ? 1 << waveIndex : sizes.get(Math.min(waveIndex, sizes.size() - 1));
  }
}
