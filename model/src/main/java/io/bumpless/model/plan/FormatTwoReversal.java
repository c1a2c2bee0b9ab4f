package io.bumpless.model.plan;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The result of a revert that was logged before log format 3. Replaying it must give the network
 * that the nodes activated.
 */
public final class FormatTwoReversal {
  private FormatTwoReversal() {}

  /**
   * Like {@link NetworkDiff#revertIn}, but a substation or the timing is one field, and later
   * inputs go last.
   */
  public static Network revertIn(NetworkDiff diff, Network network) {
    Map<String, ComponentSpec> currentByName =
        NetworkDiff.indexByName(network.components(), ComponentSpec::name);
    Map<String, ComponentSpec> components =
        NetworkDiff.indexByName(diff.revertIn(network).components(), ComponentSpec::name);
    for (NetworkDiff.ComponentEdit edit : diff.components()) {
      ComponentSpec current = currentByName.get(edit.name());
      if (edit.before() != null && edit.after() != null && current != null) {
        var versions =
            new Reversal<>(
                edit.before().definition(), edit.after().definition(), current.definition());
        components.computeIfPresent(edit.name(), (_, spec) -> replaceInputs(spec, versions));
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
      ComponentSpec spec, Reversal<ComponentDefinition> versions) {
    ComponentDefinition definition = spec.definition();
    return new ComponentSpec(
        new ComponentDefinition(
            definition.name(),
            definition.type(),
            definition.artifactSha256(),
            definition.version(),
            revertInputs(versions.selectField(ComponentDefinition::inputs)),
            revertInputs(versions.selectField(ComponentDefinition::delayedInputs)),
            definition.wcetUs(),
            definition.params(),
            definition.onFailedInput(),
            definition.stepWhenAbsent(),
            definition.semanticsVersion()),
        spec.replicas(),
        spec.nodes());
  }

  private static List<String> revertInputs(Reversal<List<String>> inputs) {
    if (inputs.before().equals(inputs.after())) {
      return inputs.current();
    }
    Stream<String> retained =
        inputs.before().stream()
            .filter(name -> inputs.current().contains(name) || !inputs.after().contains(name));
    Stream<String> addedLater =
        inputs.current().stream()
            .filter(name -> !inputs.after().contains(name) && !inputs.before().contains(name));
    return Stream.concat(retained, addedLater).toList();
  }
}
