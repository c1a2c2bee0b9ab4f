package io.bumpless.manager.migration;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.ChangeQueue;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangeRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The rules of a revert that was logged before log format 3. */
final class FormatTwoRevertRules extends FormatThreeRevertRules {
  @Override
  public Network revertIn(Network running, Change revert, ChangeQueue changes) {
    return revertEdits(requireNonNull(changes.findDiff(revert.submission().revertedId())), running);
  }

  @Override
  public UnaryOperator<ChangeRequest> createRequestUpdate(
      NetworkDiff reverted, Network beforeRevert, Network afterRevert) {
    return request ->
        request.withNetworks(
            request.base() == null ? null : revertEdits(reverted, request.base()),
            revertEdits(reverted, request.network()));
  }

  @Override
  public boolean dependsOnOtherChanges() {
    return false;
  }

  @Override
  public boolean auditsEffects() {
    return false;
  }

  @Override
  public boolean isGuarded() {
    return false;
  }

  /**
   * Like {@link NetworkDiff#revertIn}, but a substation or the timing is one field, and later
   * inputs go last.
   */
  private static Network revertEdits(NetworkDiff diff, Network network) {
    Map<String, ComponentSpec> currentByName =
        NetworkDiff.indexByName(network.components(), ComponentSpec::name);
    Map<String, ComponentSpec> components =
        NetworkDiff.indexByName(diff.revertIn(network).components(), ComponentSpec::name);
    for (NetworkDiff.ComponentEdit edit : diff.components()) {
      ComponentSpec current = currentByName.get(edit.name());
      if (edit.before() != null && edit.after() != null && current != null) {
        components.computeIfPresent(edit.name(), (_, spec) -> replaceInputs(spec, edit, current));
      }
    }
    Map<String, SubstationSpec> substations =
        NetworkDiff.indexByName(network.substations(), SubstationSpec::name);
    for (NetworkDiff.SubstationEdit edit : diff.substations()) {
      substations.compute(
          edit.name(),
          (_, current) -> Objects.equals(current, edit.after()) ? edit.before() : current);
    }
    return new Network(
        network.timing().equals(diff.newTiming()) ? diff.oldTiming() : network.timing(),
        List.copyOf(substations.values()),
        List.copyOf(components.values()));
  }

  private static ComponentSpec replaceInputs(
      ComponentSpec spec, NetworkDiff.ComponentEdit edit, ComponentSpec current) {
    ComponentDefinition before = requireNonNull(edit.before()).definition();
    ComponentDefinition after = requireNonNull(edit.after()).definition();
    ComponentDefinition definition = spec.definition();
    return new ComponentSpec(
        new ComponentDefinition(
            definition.name(),
            definition.type(),
            definition.artifactSha256(),
            definition.version(),
            revertInputs(before.inputs(), after.inputs(), current.definition().inputs()),
            revertInputs(
                before.delayedInputs(),
                after.delayedInputs(),
                current.definition().delayedInputs()),
            definition.wcetUs(),
            definition.params(),
            definition.onFailedInput(),
            definition.stepWhenAbsent(),
            definition.semanticsVersion(),
            definition.rate()),
        spec.replicas(),
        spec.nodes());
  }

  private static List<String> revertInputs(
      List<String> before, List<String> after, List<String> current) {
    if (before.equals(after)) {
      return current;
    }
    Stream<String> retained =
        before.stream().filter(name -> current.contains(name) || !after.contains(name));
    Stream<String> addedLater =
        current.stream().filter(name -> !after.contains(name) && !before.contains(name));
    return Stream.concat(retained, addedLater).toList();
  }
}
