package io.bumpless.model.plan;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.Since;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The edits that turn one network into another. */
public record NetworkDiff(
    Timing oldTiming,
    Timing newTiming,
    List<ComponentEdit> components,
    List<SubstationEdit> substations,
    @Since(4) List<SignalEdit> signals) {

  /** Creates a difference without edits of signals. */
  public NetworkDiff(
      Timing oldTiming,
      Timing newTiming,
      List<ComponentEdit> components,
      List<SubstationEdit> substations) {
    this(oldTiming, newTiming, components, substations, List.of());
  }

  /**
   * A component that is added ({@code before} is null), removed ({@code after} is null) or
   * different.
   */
  public record ComponentEdit(
      String name, @Nullable ComponentSpec before, @Nullable ComponentSpec after) {

    /** Returns false if only the placement differs. */
    public boolean changesDefinition() {
      return before == null || after == null || !before.definition().equals(after.definition());
    }

    /** Returns true if reverting this edit would redefine or remove {@code current}. */
    public boolean isInEffect(ComponentSpec current) {
      return new ComponentEdit(name, current, revertComponent(this, current)).changesDefinition();
    }
  }

  /** A substation that is added, removed or different. */
  public record SubstationEdit(
      String name, @Nullable SubstationSpec before, @Nullable SubstationSpec after) {}

  /** A signal that is added, removed or different. */
  public record SignalEdit(String name, @Nullable SignalSpec before, @Nullable SignalSpec after) {

    /** Returns true if the signal stays, with another type or length. */
    public boolean changesPayloadLayout() {
      return before != null
          && after != null
          && (before.type() != after.type() || before.length() != after.length());
    }
  }

  private interface EditFactory<T, E> {
    E create(String name, @Nullable T before, @Nullable T after);
  }

  public static NetworkDiff compute(Network before, Network after) {
    return new NetworkDiff(
        before.timing(),
        after.timing(),
        findEdits(before.components(), after.components(), ComponentSpec::name, ComponentEdit::new),
        findEdits(
            before.substations(), after.substations(), SubstationSpec::name, SubstationEdit::new),
        findEdits(before.signals(), after.signals(), SignalSpec::name, SignalEdit::new));
  }

  public boolean isEmpty() {
    return oldTiming.equals(newTiming)
        && components.isEmpty()
        && substations.isEmpty()
        && signals.isEmpty();
  }

  /**
   * Returns true if it adds and removes no entry, and changes no input, command, group or signal.
   */
  public boolean keepsEdges() {
    return substations.isEmpty()
        && signals.isEmpty()
        && components.stream()
            .allMatch(
                edit ->
                    edit.before() != null
                        && edit.after() != null
                        && edit.before().hasSameInputs(edit.after()));
  }

  /** Returns the components that stay, with another period, phase or latency. */
  public List<String> listRateEdits() {
    return components.stream()
        .filter(
            edit ->
                edit.before() != null
                    && edit.after() != null
                    && !edit.before().definition().rate().equals(edit.after().definition().rate()))
        .map(ComponentEdit::name)
        .toList();
  }

  /** Returns true if both edit the timing, or one entry. */
  public boolean editsSameEntry(NetworkDiff other) {
    return (!oldTiming.equals(newTiming) && !other.oldTiming.equals(other.newTiming))
        || !Collections.disjoint(collectNames(), other.collectNames());
  }

  /** Returns the names of the edited entries, as a new set. */
  public Set<String> collectNames() {
    Set<String> names = new HashSet<>();
    components.forEach(edit -> names.add(edit.name()));
    substations.forEach(edit -> names.add(edit.name()));
    signals.forEach(edit -> names.add(edit.name()));
    return names;
  }

  /** Returns the components and signals that are added or removed, as a new set. */
  public Set<String> collectReplacedProducers() {
    Set<String> names = new HashSet<>();
    components.stream()
        .filter(edit -> edit.before() == null || edit.after() == null)
        .forEach(edit -> names.add(edit.name()));
    signals.stream()
        .filter(edit -> edit.before() == null || edit.after() == null)
        .forEach(edit -> names.add(edit.name()));
    return names;
  }

  /**
   * Returns {@link #collectNames}, and the names that those entries read at the same tick, before
   * or after.
   */
  public Set<String> collectConnectedNames() {
    Set<String> names = collectNames();
    for (Network entries : List.of(createOldEntries(), createNewEntries())) {
      entries.components().forEach(component -> names.addAll(component.definition().inputs()));
      entries.substations().forEach(substation -> names.add(substation.commandFrom()));
    }
    return names;
  }

  /** Returns the edits of the timing and of the entries in {@code names}. */
  public NetworkDiff selectEntries(Set<String> names) {
    return new NetworkDiff(
        oldTiming,
        newTiming,
        components.stream().filter(edit -> names.contains(edit.name())).toList(),
        substations.stream().filter(edit -> names.contains(edit.name())).toList(),
        signals.stream().filter(edit -> names.contains(edit.name())).toList());
  }

  public NetworkDiff withoutSignalEdits() {
    return new NetworkDiff(oldTiming, newTiming, components, substations);
  }

  public NetworkDiff withoutTimingEdit() {
    return new NetworkDiff(newTiming, newTiming, components, substations, signals);
  }

  /**
   * Returns only the edited entries, as they were. Their difference from {@link #createNewEntries}
   * equals this.
   */
  public Network createOldEntries() {
    return new Network(
        oldTiming,
        substations.stream().flatMap(edit -> Stream.ofNullable(edit.before())).toList(),
        components.stream().flatMap(edit -> Stream.ofNullable(edit.before())).toList(),
        signals.stream().flatMap(edit -> Stream.ofNullable(edit.before())).toList());
  }

  /** Returns only the edited entries, as they become. */
  public Network createNewEntries() {
    return new Network(
        newTiming,
        substations.stream().flatMap(edit -> Stream.ofNullable(edit.after())).toList(),
        components.stream().flatMap(edit -> Stream.ofNullable(edit.after())).toList(),
        signals.stream().flatMap(edit -> Stream.ofNullable(edit.after())).toList());
  }

  /**
   * Undoes these edits wherever {@code network} still has their result, and keeps all its other
   * edits.
   */
  public Network revertIn(Network network) {
    Map<String, ComponentSpec> revertedComponents =
        indexByName(network.components(), ComponentSpec::name);
    for (ComponentEdit edit : components) {
      revertedComponents.compute(edit.name(), (_, current) -> revertComponent(edit, current));
    }
    Map<String, SubstationSpec> revertedSubstations =
        indexByName(network.substations(), SubstationSpec::name);
    for (SubstationEdit edit : substations) {
      revertedSubstations.compute(
          edit.name(),
          (_, current) ->
              revertEntry(edit.before(), edit.after(), current, Reversal::revertSubstation));
    }
    Map<String, SignalSpec> revertedSignals = indexByName(network.signals(), SignalSpec::name);
    for (SignalEdit edit : signals) {
      revertedSignals.compute(
          edit.name(),
          (_, current) ->
              revertEntry(edit.before(), edit.after(), current, Reversal::revertSignal));
    }
    return new Network(
        Reversal.revertTiming(new Reversal<>(oldTiming, newTiming, network.timing())),
        List.copyOf(revertedSubstations.values()),
        List.copyOf(revertedComponents.values()),
        List.copyOf(revertedSignals.values()));
  }

  /** Returns the edits of which {@code later} replaces neither the field nor the whole entry. */
  public NetworkDiff removeOverwritten(NetworkDiff later) {
    Set<String> conflictingNames = new HashSet<>();
    NetworkDiff remaining = removeOverwritten(later, conflictingNames);
    // Lists that cannot be merged by slot keep this diff's edit, which a revert compares with the
    // running list.
    return conflictingNames.isEmpty()
        ? remaining
        : removeOverwritten(later.omitInputEdits(conflictingNames), new HashSet<>());
  }

  /** Adds to {@code conflictingNames} each component for which a list would have an input twice. */
  private NetworkDiff removeOverwritten(NetworkDiff later, Set<String> conflictingNames) {
    Set<String> names = collectNames();
    names.removeAll(later.collectReplacedProducers());
    later.substations.stream()
        .filter(edit -> edit.before() == null || edit.after() == null)
        .forEach(edit -> names.remove(edit.name()));
    NetworkDiff forward = later.selectEntries(names);
    NetworkDiff backward = compute(forward.createNewEntries(), forward.createOldEntries());
    NetworkDiff remaining = selectEntries(names);
    // Of a later edit's two values, at least one differs from this edit's result.
    for (NetworkDiff edits : List.of(forward, backward, forward)) {
      remaining = remaining.rebaseOnto(edits);
      remaining.components.stream()
          .filter(edit -> hasDuplicateInputs(edit.before()) || hasDuplicateInputs(edit.after()))
          .forEach(edit -> conflictingNames.add(edit.name()));
    }
    return remaining;
  }

  private static boolean hasDuplicateInputs(@Nullable ComponentSpec spec) {
    return spec != null
        && (InputReversal.hasDuplicates(spec.definition().inputs())
            || InputReversal.hasDuplicates(spec.definition().delayedInputs()));
  }

  private NetworkDiff omitInputEdits(Set<String> names) {
    List<ComponentEdit> edits = new ArrayList<>();
    for (ComponentEdit edit : components) {
      ComponentSpec before = edit.before();
      ComponentSpec after = edit.after();
      if (before != null && after != null && names.contains(edit.name())) {
        after =
            new ComponentSpec(
                after.definition().withInputsOf(before.definition()),
                after.replicas(),
                after.nodes());
      }
      edits.add(new ComponentEdit(edit.name(), before, after));
    }
    return new NetworkDiff(oldTiming, newTiming, edits, substations, signals);
  }

  /** Returns the edits whose results remain after {@code later}. */
  private NetworkDiff rebaseOnto(NetworkDiff later) {
    Network edited = NetworkMerge.applyEditsBySlot(later, createNewEntries());
    return compute(revertIn(edited), edited);
  }

  /**
   * Returns a network equal to {@code after} that shares its unchanged components with {@code
   * before}. It then takes little memory of its own, and later comparisons end at their identity.
   */
  public static Network shareComponents(Network before, Network after) {
    Map<String, ComponentSpec> previousByName =
        indexByName(before.components(), ComponentSpec::name);
    List<ComponentSpec> components = new ArrayList<>(after.components().size());
    for (ComponentSpec component : after.components()) {
      ComponentSpec previous = previousByName.getOrDefault(component.name(), component);
      components.add(previous.equals(component) ? previous : component);
    }
    return after.withComponents(List.copyOf(components));
  }

  private static @Nullable ComponentSpec revertComponent(
      ComponentEdit edit, @Nullable ComponentSpec current) {
    return revertEntry(edit.before(), edit.after(), current, Reversal::revertComponent);
  }

  private static <T> @Nullable T revertEntry(
      @Nullable T before,
      @Nullable T after,
      @Nullable T current,
      Function<Reversal<T>, T> reverter) {
    if (current == null || after == null) {
      return current == null && after == null ? before : current;
    }
    return before == null ? null : reverter.apply(new Reversal<>(before, after, current));
  }

  private static <T, E> List<E> findEdits(
      List<T> before, List<T> after, Function<T, String> names, EditFactory<T, E> factory) {
    return ListDifference.findEdits(before, after, names).stream()
        .map(edit -> factory.create(edit.name(), edit.before(), edit.after()))
        .toList();
  }

  /** Keeps the order of {@code entries}. */
  public static <T> Map<String, T> indexByName(List<T> entries, Function<T, String> names) {
    Map<String, T> entriesByName = LinkedHashMap.newLinkedHashMap(entries.size());
    entries.forEach(entry -> entriesByName.put(names.apply(entry), entry));
    return entriesByName;
  }
}
