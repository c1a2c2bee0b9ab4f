package io.bumpless.model.plan;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.SignalSpec;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The old and new value of one field, as a network file spells them. A value is null where the
 * field or its whole entry is absent.
 *
 * @param name the component, substation or signal; empty for a field of the network itself
 * @param field a key of the network file, {@code params.KEY} or {@code semantics_version}
 */
public record FieldEdit(
    Kind kind, String name, String field, @Nullable String before, @Nullable String after) {

  /** The kind of entry that has the field. */
  public enum Kind {
    NETWORK,
    SUBSTATION,
    COMPONENT,
    SIGNAL
  }

  /** Returns every field that {@code diff} changes. */
  public static List<FieldEdit> listAll(NetworkDiff diff) {
    List<FieldEdit> edits =
        new ArrayList<>(
            compareFields(
                Kind.NETWORK, "", getFields(diff.oldTiming()), getFields(diff.newTiming())));
    for (NetworkDiff.SubstationEdit edit : diff.substations()) {
      edits.addAll(
          compareFields(
              Kind.SUBSTATION, edit.name(), getFields(edit.before()), getFields(edit.after())));
    }
    for (NetworkDiff.SignalEdit edit : diff.signals()) {
      edits.addAll(
          compareFields(
              Kind.SIGNAL, edit.name(), getFields(edit.before()), getFields(edit.after())));
    }
    for (NetworkDiff.ComponentEdit edit : diff.components()) {
      edits.addAll(
          compareFields(
              Kind.COMPONENT, edit.name(), getFields(edit.before()), getFields(edit.after())));
      if (edit.before() != null && edit.after() != null) {
        edits.addAll(
            compareFields(
                Kind.COMPONENT,
                edit.name(),
                getAssignedFields(edit.before()),
                getAssignedFields(edit.after())));
      }
    }
    return edits;
  }

  /** Returns the entry, such as {@code component relay-1}. */
  public String formatEntry() {
    return (kind.name().toLowerCase(Locale.ROOT) + " " + name).strip();
  }

  /** Returns the entry and the field, which identify it within a network. */
  public String formatPath() {
    return formatEntry() + ": " + field;
  }

  /** Returns both values, such as {@code 1 -> 2}. */
  public String formatValues() {
    return formatValue(before) + " -> " + formatValue(after);
  }

  public static String formatValue(@Nullable String value) {
    return value == null ? "(none)" : value;
  }

  private static List<FieldEdit> compareFields(
      Kind kind, String name, Map<String, String> before, Map<String, String> after) {
    return Stream.concat(before.keySet().stream(), after.keySet().stream())
        .distinct()
        .filter(field -> !Objects.equals(before.get(field), after.get(field)))
        .map(field -> new FieldEdit(kind, name, field, before.get(field), after.get(field)))
        .toList();
  }

  private static Map<String, String> getFields(Timing timing) {
    Map<String, String> fields = new LinkedHashMap<>();
    if (timing.equals(Timing.NONE)) {
      return fields;
    }
    fields.put("rate_hz", Integer.toString(timing.rateHz()));
    fields.put("deadline_ms", formatMilliseconds(timing.deadlineUs()));
    fields.put("input_wait_ms", formatMilliseconds(timing.inputWaitUs()));
    fields.put("recovery_time_s", Integer.toString(timing.recoveryTimeS()));
    return fields;
  }

  private static Map<String, String> getFields(@Nullable SubstationSpec substation) {
    Map<String, String> fields = new LinkedHashMap<>();
    if (substation != null) {
      fields.put("command_from", substation.commandFrom());
      fields.compute("group", (_, _) -> substation.group());
    }
    return fields;
  }

  private static Map<String, String> getFields(@Nullable SignalSpec signal) {
    Map<String, String> fields = new LinkedHashMap<>();
    if (signal != null) {
      fields.put("type", signal.type().name().toLowerCase(Locale.ROOT));
      fields.put("length", Integer.toString(signal.length()));
      Optional.ofNullable(signal.min())
          .ifPresent(min -> fields.put("min", SignalSpec.formatNumber(min)));
      Optional.ofNullable(signal.max())
          .ifPresent(max -> fields.put("max", SignalSpec.formatNumber(max)));
      putList(fields, "senders", signal.senders());
    }
    return fields;
  }

  private static Map<String, String> getFields(@Nullable ComponentSpec component) {
    Map<String, String> fields = new LinkedHashMap<>();
    if (component != null) {
      ComponentDefinition definition = component.definition();
      fields.put("type", definition.type());
      fields.compute("artifact", (_, _) -> definition.artifactSha256());
      fields.put("version", definition.version());
      putList(fields, "inputs", definition.inputs());
      putList(fields, "delayed_inputs", definition.delayedInputs());
      fields.put("wcet_us", Long.toString(definition.wcetUs()));
      if (component.hasLongPeriod()) {
        fields.put("period_ticks", Integer.toString(definition.rate().periodTicks()));
        fields.put("phase_ticks", Integer.toString(definition.rate().phaseTicks()));
        fields.put("latency_ticks", Integer.toString(definition.rate().latencyTicks()));
      }
      fields.put("on_failed_input", definition.onFailedInput().name().toLowerCase(Locale.ROOT));
      fields.put("step_when_absent", Boolean.toString(definition.stepWhenAbsent()));
      fields.put("replicas", Integer.toString(component.replicas()));
      putList(fields, "nodes", component.nodes());
      definition.params().forEach((key, value) -> fields.put("params." + key, value));
    }
    return fields;
  }

  /** Returns the fields that the managers assign, which no addition or removal lists. */
  private static Map<String, String> getAssignedFields(ComponentSpec component) {
    return Map.of("semantics_version", Integer.toString(component.definition().semanticsVersion()));
  }

  private static void putList(Map<String, String> fields, String field, List<String> names) {
    if (!names.isEmpty()) {
      fields.put(field, names.toString());
    }
  }

  private static String formatMilliseconds(long durationUs) {
    return BigDecimal.valueOf(durationUs, 3).stripTrailingZeros().toPlainString();
  }
}
