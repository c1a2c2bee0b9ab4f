package io.bumpless.rig.verify;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The differences of {@code edited} from {@code base}. The manager's own merge is under test, so it
 * is not used.
 */
record BaseEdits(Network base, Network edited) {

  /** Returns {@code running} with each edited field replaced. */
  Network applyTo(Network running) {
    return new Network(
        mergeTiming(new Versions<>(base.timing(), edited.timing(), running.timing())),
        List.copyOf(
            mergeMaps(
                    new Versions<>(base, edited, running).map(BaseEdits::indexSubstations),
                    BaseEdits::mergeSubstation)
                .values()),
        List.copyOf(
            mergeMaps(
                    new Versions<>(base, edited, running).map(BaseEdits::indexComponents),
                    BaseEdits::mergeComponent)
                .values()),
        // The rig sends no signal, so only their names matter.
        Stream.concat(running.signals().stream(), edited.signals().stream())
            .filter(signal -> edited.signals().contains(signal) || !base.signals().contains(signal))
            .distinct()
            .toList());
  }

  /**
   * Returns the edited entries and their neighbors, or null if the timing is edited.
   *
   * @param networks those whose inputs, commands and groups make two entries neighbors
   */
  @Nullable Set<String> findScope(List<Network> networks) {
    if (!base.timing().equals(edited.timing())) {
      return null;
    }
    Set<String> editedNames =
        Stream.concat(
                findEditedKeys(indexSubstations(base), indexSubstations(edited)),
                findEditedKeys(indexComponents(base), indexComponents(edited)))
            .collect(Collectors.toSet());
    Set<String> scope = new HashSet<>(editedNames);
    BiConsumer<String, String> visitEdge =
        (first, second) -> {
          if (editedNames.contains(first) || editedNames.contains(second)) {
            scope.addAll(List.of(first, second));
          }
        };
    for (Network network : networks) {
      for (SubstationSpec substation : network.substations()) {
        visitEdge.accept(substation.name(), substation.commandFrom());
        if (substation.group() != null) {
          visitEdge.accept(substation.name(), " group " + substation.group());
        }
      }
      for (ComponentSpec component : network.components()) {
        component.definition().inputs().forEach(input -> visitEdge.accept(component.name(), input));
      }
    }
    return scope;
  }

  private record Versions<T>(T base, T edited, T running) {
    <F> Versions<F> map(Function<T, F> getter) {
      return new Versions<>(getter.apply(base), getter.apply(edited), getter.apply(running));
    }

    <F> F mergeField(Function<T, F> getter) {
      return getter.apply(
          Objects.equals(getter.apply(base), getter.apply(edited)) ? running : edited);
    }
  }

  private static Timing mergeTiming(Versions<Timing> timing) {
    return new Timing(
        timing.mergeField(Timing::rateHz),
        timing.mergeField(Timing::deadlineUs),
        timing.mergeField(Timing::inputWaitUs),
        timing.mergeField(Timing::recoveryTimeS));
  }

  private static SubstationSpec mergeSubstation(Versions<SubstationSpec> substation) {
    return new SubstationSpec(
        substation.edited.name(),
        substation.mergeField(SubstationSpec::commandFrom),
        substation.mergeField(each -> Optional.ofNullable(each.group())).orElse(null));
  }

  private static ComponentSpec mergeComponent(Versions<ComponentSpec> component) {
    Versions<ComponentDefinition> definition = component.map(ComponentSpec::definition);
    return new ComponentSpec(
        new ComponentDefinition(
                component.edited.name(),
                definition.mergeField(ComponentDefinition::type),
                definition
                    .mergeField(each -> Optional.ofNullable(each.artifactSha256()))
                    .orElse(null),
                definition.mergeField(ComponentDefinition::version),
                definition.mergeField(ComponentDefinition::inputs),
                definition.mergeField(ComponentDefinition::delayedInputs),
                definition.mergeField(ComponentDefinition::wcetUs),
                mergeMaps(definition.map(ComponentDefinition::params), Versions::edited),
                definition.mergeField(ComponentDefinition::onFailedInput),
                definition.mergeField(ComponentDefinition::stepWhenAbsent))
            .withRate(
                new StepRate(
                    definition.mergeField(each -> each.rate().periodTicks()),
                    definition.mergeField(each -> each.rate().phaseTicks()),
                    definition.mergeField(each -> each.rate().latencyTicks()))),
        component.mergeField(ComponentSpec::replicas),
        component.mergeField(ComponentSpec::nodes));
  }

  private static <T> SortedMap<String, T> mergeMaps(
      Versions<Map<String, T>> maps, Function<Versions<T>, T> merger) {
    SortedMap<String, T> merged = new TreeMap<>(maps.running);
    for (String key : findEditedKeys(maps.base, maps.edited).toList()) {
      T base = maps.base.get(key);
      T edited = maps.edited.get(key);
      merged.compute(
          key,
          (_, running) ->
              base == null || edited == null || running == null
                  ? edited
                  : merger.apply(new Versions<>(base, edited, running)));
    }
    return merged;
  }

  private static <T> Stream<String> findEditedKeys(Map<String, T> base, Map<String, T> edited) {
    return Stream.concat(base.keySet().stream(), edited.keySet().stream())
        .distinct()
        .filter(key -> !Objects.equals(base.get(key), edited.get(key)));
  }

  private static Map<String, SubstationSpec> indexSubstations(Network network) {
    return network.substations().stream()
        .collect(Collectors.toMap(SubstationSpec::name, Function.identity(), (first, _) -> first));
  }

  private static Map<String, ComponentSpec> indexComponents(Network network) {
    return network.components().stream()
        .collect(Collectors.toMap(ComponentSpec::name, Function.identity(), (first, _) -> first));
  }
}
