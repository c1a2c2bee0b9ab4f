package io.bumpless.model.plan;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Undoes an edit field by field, as a three-way merge does. A field that has been edited again
 * keeps its newer value.
 */
record Reversal<T>(T before, T after, T current) {

  static ComponentSpec revertComponent(Reversal<ComponentSpec> spec) {
    Reversal<ComponentDefinition> definition = spec.selectField(ComponentSpec::definition);
    ComponentDefinition code =
        definition.chooseSource(
            source -> Arrays.asList(source.type(), source.artifactSha256(), source.version()));
    ComponentSpec placement =
        spec.chooseSource(source -> List.of(source.replicas(), source.nodes()));
    return new ComponentSpec(
        new ComponentDefinition(
            code.name(),
            code.type(),
            code.artifactSha256(),
            code.version(),
            revertInputs(definition.selectField(ComponentDefinition::inputs)),
            revertInputs(definition.selectField(ComponentDefinition::delayedInputs)),
            definition.chooseSource(ComponentDefinition::wcetUs).wcetUs(),
            revertParams(definition.selectField(ComponentDefinition::params)),
            definition.chooseSource(ComponentDefinition::onFailedInput).onFailedInput(),
            definition.chooseSource(ComponentDefinition::stepWhenAbsent).stepWhenAbsent(),
            definition.chooseSource(ComponentDefinition::semanticsVersion).semanticsVersion(),
            definition.chooseSource(ComponentDefinition::rate).rate()),
        placement.replicas(),
        placement.nodes());
  }

  static SubstationSpec revertSubstation(Reversal<SubstationSpec> spec) {
    return new SubstationSpec(
        spec.current.name(),
        spec.chooseSource(SubstationSpec::commandFrom).commandFrom(),
        spec.chooseSource(SubstationSpec::group).group());
  }

  static SignalSpec revertSignal(Reversal<SignalSpec> spec) {
    return new SignalSpec(
        spec.current.name(),
        spec.chooseSource(SignalSpec::type).type(),
        spec.chooseSource(SignalSpec::length).length(),
        spec.chooseSource(SignalSpec::min).min(),
        spec.chooseSource(SignalSpec::max).max(),
        spec.chooseSource(SignalSpec::senders).senders());
  }

  static Timing revertTiming(Reversal<Timing> timing) {
    return new Timing(
        timing.chooseSource(Timing::rateHz).rateHz(),
        timing.chooseSource(Timing::deadlineUs).deadlineUs(),
        timing.chooseSource(Timing::inputWaitUs).inputWaitUs(),
        timing.chooseSource(Timing::recoveryTimeS).recoveryTimeS());
  }

  private static List<String> revertInputs(Reversal<List<String>> inputs) {
    return InputReversal.revertInputs(inputs.before, inputs.after, inputs.current);
  }

  private static SortedMap<String, String> revertParams(
      Reversal<SortedMap<String, String>> params) {
    SortedMap<String, String> reverted = new TreeMap<>(params.before);
    reverted.putAll(params.current);
    for (String key : List.copyOf(reverted.keySet())) {
      reverted.compute(key, (_, _) -> params.chooseSource(source -> source.get(key)).get(key));
    }
    return reverted;
  }

  <F> Reversal<F> selectField(Function<T, F> field) {
    return new Reversal<>(field.apply(before), field.apply(after), field.apply(current));
  }

  /** Returns {@code before} if {@code field} still has the edit's result, else {@code current}. */
  private T chooseSource(Function<T, @Nullable Object> field) {
    return Objects.equals(field.apply(current), field.apply(after)) ? before : current;
  }
}
