package io.bumpless.model.plan;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.StepRate;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A three-way merge, field by field, of edits against a base into a network that may have changed
 * since.
 */
public final class NetworkMerge {

  /**
   * Two edits of the base that exclude each other: they give one field different values, or one
   * removes the entry that the other edits.
   *
   * @param running how the running network differs from the base
   */
  public record Conflict(FieldEdit requested, FieldEdit running) {}

  private record Versions<T>(T base, T edited, T running) {
    <F extends @Nullable Object> F mergeField(Function<T, F> field) {
      return field.apply(Objects.equals(field.apply(base), field.apply(edited)) ? running : edited);
    }

    <F> Versions<F> selectField(Function<T, F> field) {
      return new Versions<>(field.apply(base), field.apply(edited), field.apply(running));
    }
  }

  private NetworkMerge() {}

  /** Returns {@code running} with {@code edits}, which take precedence in a conflict. */
  public static Network applyEdits(NetworkDiff edits, Network running) {
    return mergeNetwork(edits, running, inputs -> inputs.mergeField(list -> list));
  }

  /** Like {@link #applyEdits}, but each slot of a list of inputs is a field of its own. */
  static Network applyEditsBySlot(NetworkDiff edits, Network running) {
    return mergeNetwork(
        edits,
        running,
        inputs ->
            inputs.base().equals(inputs.running())
                ? inputs.edited()
                : InputReversal.revertInputs(inputs.edited(), inputs.base(), inputs.running()));
  }

  private static Network mergeNetwork(
      NetworkDiff edits,
      Network running,
      Function<Versions<List<String>>, List<String>> inputMerger) {
    List<ComponentSpec> components =
        ListDifference.applyEdits(
            running.components(),
            ComponentSpec::name,
            NetworkDiff.indexByName(edits.components(), NetworkDiff.ComponentEdit::name),
            (edit, current) ->
                mergeEntry(
                    edit.before(),
                    edit.after(),
                    current,
                    spec -> mergeComponent(spec, inputMerger)));
    List<SubstationSpec> substations =
        ListDifference.applyEdits(
            running.substations(),
            SubstationSpec::name,
            NetworkDiff.indexByName(edits.substations(), NetworkDiff.SubstationEdit::name),
            (edit, current) ->
                mergeEntry(edit.before(), edit.after(), current, NetworkMerge::mergeSubstation));
    List<SignalSpec> signals =
        ListDifference.applyEdits(
            running.signals(),
            SignalSpec::name,
            NetworkDiff.indexByName(edits.signals(), NetworkDiff.SignalEdit::name),
            (edit, current) ->
                mergeEntry(edit.before(), edit.after(), current, NetworkMerge::mergeSignal));
    Versions<Timing> timing =
        new Versions<>(edits.oldTiming(), edits.newTiming(), running.timing());
    return new Network(
        new Timing(
            timing.mergeField(Timing::rateHz),
            timing.mergeField(Timing::deadlineUs),
            timing.mergeField(Timing::inputWaitUs),
            timing.mergeField(Timing::recoveryTimeS)),
        substations,
        components,
        signals);
  }

  /** Returns a conflict for each field, or one for a whole entry that either side removes. */
  public static List<Conflict> findConflicts(NetworkDiff edits, Network running) {
    Set<String> names = edits.collectNames();
    // No user has edited the semantics version, so it conflicts with nothing.
    NetworkDiff drift =
        NetworkDiff.compute(
            edits.createOldEntries().withCurrentSemantics(),
            new Network(
                    running.timing(),
                    running.substations().stream()
                        .filter(entry -> names.contains(entry.name()))
                        .toList(),
                    running.components().stream()
                        .filter(entry -> names.contains(entry.name()))
                        .toList(),
                    running.signals().stream()
                        .filter(entry -> names.contains(entry.name()))
                        .toList())
                .withCurrentSemantics());
    Map<String, List<FieldEdit>> driftByEntry = new HashMap<>();
    for (FieldEdit edit : FieldEdit.listAll(drift)) {
      driftByEntry.computeIfAbsent(edit.formatEntry(), _ -> new ArrayList<>()).add(edit);
    }
    Set<String> driftNames = drift.collectNames();
    Set<String> removedByEdits = collectRemovedNames(edits);
    Set<String> removedByDrift = collectRemovedNames(drift);
    Set<String> reportedNames = new HashSet<>();
    List<Conflict> conflicts = new ArrayList<>();
    for (FieldEdit requested : FieldEdit.listAll(edits.selectEntries(driftNames))) {
      boolean isRemovedOnOneSide =
          removedByEdits.contains(requested.name()) != removedByDrift.contains(requested.name());
      for (FieldEdit other : driftByEntry.getOrDefault(requested.formatEntry(), List.of())) {
        if (isRemovedOnOneSide
            ? reportedNames.add(requested.name())
            : requested.field().equals(other.field())
                && !Objects.equals(requested.after(), other.after())) {
          conflicts.add(new Conflict(requested, other));
        }
      }
    }
    Stream.concat(
            edits.components().stream()
                .filter(edit -> edit.before() == null)
                .map(NetworkDiff.ComponentEdit::name),
            edits.signals().stream()
                .filter(edit -> edit.before() == null)
                .map(NetworkDiff.SignalEdit::name))
        .filter(driftNames::contains)
        .forEach(name -> conflicts.addAll(findOmittedFields(edits, drift, name)));
    return conflicts;
  }

  /**
   * An addition replaces the whole entry, so it would delete the fields that only the other
   * addition has.
   */
  private static List<Conflict> findOmittedFields(
      NetworkDiff edits, NetworkDiff drift, String name) {
    List<String> fields =
        FieldEdit.listAll(edits.selectEntries(Set.of(name))).stream()
            .map(FieldEdit::field)
            .toList();
    return FieldEdit.listAll(drift.selectEntries(Set.of(name))).stream()
        .filter(other -> other.name().equals(name) && !fields.contains(other.field()))
        .map(
            other ->
                new Conflict(new FieldEdit(other.kind(), name, other.field(), null, null), other))
        .toList();
  }

  private static Set<String> collectRemovedNames(NetworkDiff diff) {
    Set<String> names = new HashSet<>();
    diff.components().stream()
        .filter(edit -> edit.after() == null)
        .forEach(edit -> names.add(edit.name()));
    diff.substations().stream()
        .filter(edit -> edit.after() == null)
        .forEach(edit -> names.add(edit.name()));
    diff.signals().stream()
        .filter(edit -> edit.after() == null)
        .forEach(edit -> names.add(edit.name()));
    return names;
  }

  private static <T> @Nullable T mergeEntry(
      @Nullable T base, @Nullable T edited, @Nullable T running, Function<Versions<T>, T> merger) {
    return base == null || edited == null || running == null
        ? edited
        : merger.apply(new Versions<>(base, edited, running));
  }

  private static SubstationSpec mergeSubstation(Versions<SubstationSpec> spec) {
    return new SubstationSpec(
        spec.edited().name(),
        spec.mergeField(SubstationSpec::commandFrom),
        spec.<@Nullable String>mergeField(SubstationSpec::group));
  }

  private static SignalSpec mergeSignal(Versions<SignalSpec> spec) {
    return new SignalSpec(
        spec.edited().name(),
        spec.mergeField(SignalSpec::type),
        spec.mergeField(SignalSpec::length),
        spec.<@Nullable Double>mergeField(SignalSpec::min),
        spec.<@Nullable Double>mergeField(SignalSpec::max),
        spec.mergeField(SignalSpec::senders));
  }

  private static ComponentSpec mergeComponent(
      Versions<ComponentSpec> spec, Function<Versions<List<String>>, List<String>> inputMerger) {
    Versions<ComponentDefinition> definition = spec.selectField(ComponentSpec::definition);
    ComponentDefinition merged =
        new ComponentDefinition(
            spec.edited().name(),
            definition.mergeField(ComponentDefinition::type),
            definition.<@Nullable String>mergeField(ComponentDefinition::artifactSha256),
            definition.mergeField(ComponentDefinition::version),
            inputMerger.apply(definition.selectField(ComponentDefinition::inputs)),
            inputMerger.apply(definition.selectField(ComponentDefinition::delayedInputs)),
            definition.mergeField(ComponentDefinition::wcetUs),
            mergeParams(definition.selectField(ComponentDefinition::params)),
            definition.mergeField(ComponentDefinition::onFailedInput),
            definition.mergeField(ComponentDefinition::stepWhenAbsent),
            definition.mergeField(ComponentDefinition::semanticsVersion),
            mergeRate(definition.selectField(ComponentDefinition::rate)));
    // A component that is redefined anyway gets the corrections of the request's release.
    int newestVersion = Math.max(merged.semanticsVersion(), definition.edited().semanticsVersion());
    return new ComponentSpec(
        merged.equals(definition.running()) ? merged : merged.withSemanticsVersion(newestVersion),
        spec.mergeField(ComponentSpec::replicas),
        spec.mergeField(ComponentSpec::nodes));
  }

  private static StepRate mergeRate(Versions<StepRate> rate) {
    return new StepRate(
        rate.mergeField(StepRate::periodTicks),
        rate.mergeField(StepRate::phaseTicks),
        rate.mergeField(StepRate::latencyTicks));
  }

  private static SortedMap<String, String> mergeParams(Versions<SortedMap<String, String>> params) {
    SortedMap<String, String> merged = new TreeMap<>(params.running());
    merged.putAll(params.edited());
    for (String key : List.copyOf(merged.keySet())) {
      merged.compute(key, (_, _) -> params.<@Nullable String>mergeField(source -> source.get(key)));
    }
    return merged;
  }
}
