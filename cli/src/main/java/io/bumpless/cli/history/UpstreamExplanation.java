package io.bumpless.cli.history;

import io.bumpless.cli.Text;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.HeldValue;
import io.bumpless.protocol.api.NetworkHistory;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The component versions and inputs from which one command was computed.
 *
 * @param inputs empty if the payloads are unavailable
 */
record UpstreamExplanation(List<Component> components, List<Input> inputs) {

  /**
   * A definition, and the change that introduced it at {@code sinceTick}.
   *
   * @param output null if it was not recomputed
   */
  record Component(
      ComponentDefinition definition,
      String changeId,
      long sinceTick,
      @Nullable ComponentOutput output) {}

  /**
   * A substation's input, a component's output of the previous tick, or a held value.
   *
   * @param delayedConsumer null unless this is a delayed input
   * @param payloadHex null if the input was absent, or is unknown
   * @param originTick null unless this is a held value
   * @param isUnknown true for a held value whose consumer was not recomputed
   */
  record Input(
      String source,
      @Nullable String delayedConsumer,
      @Nullable String payloadHex,
      @Nullable Long originTick,
      boolean isUnknown) {

    Input(String source, @Nullable String delayedConsumer, @Nullable String payloadHex) {
      this(source, delayedConsumer, payloadHex, null, false);
    }

    String formatPayload() {
      if (payloadHex == null) {
        return isUnknown ? "held; --outputs shows it" : "absent";
      }
      return Text.abbreviateHex(payloadHex)
          + (originTick == null ? "" : " (held from tick " + originTick + ")");
    }
  }

  static UpstreamExplanation describeUpstream(
      Upstream upstream,
      @Nullable RecordedTick recorded,
      Map<String, ComponentOutput> outputs,
      Map<String, Map<String, HeldValue>> heldValuesByConsumer) {
    return new UpstreamExplanation(
        upstream.components().stream()
            .map(
                version ->
                    new Component(
                        version.definition(),
                        version.changeId(),
                        version.firstTick(),
                        outputs.get(version.definition().name())))
            .toList(),
        recorded == null ? List.of() : describeInputs(upstream, recorded, heldValuesByConsumer));
  }

  String formatText() {
    List<List<Object>> componentRows = new ArrayList<>();
    componentRows.add(List.of("COMPONENT", "TYPE", "VERSION", "FROM CHANGE", "CODE"));
    for (Component component : components) {
      ComponentDefinition definition = component.definition();
      componentRows.add(
          List.of(
              definition.name(),
              definition.type(),
              definition.version(),
              component.changeId(),
              Objects.requireNonNullElse(definition.artifactSha256(), "built in")));
    }
    List<List<Object>> outputRows = new ArrayList<>();
    outputRows.add(List.of("COMPONENT", "OUTPUT"));
    for (Component component : components) {
      if (component.output() != null) {
        outputRows.add(List.of(component.definition().name(), component.output().formatText()));
      }
    }
    List<List<Object>> inputRows = new ArrayList<>();
    inputRows.add(List.of("INPUT", "PAYLOAD"));
    for (Input input : inputs) {
      inputRows.add(
          List.of(
              input.source()
                  + (input.delayedConsumer() == null ? "" : " -> " + input.delayedConsumer()),
              input.formatPayload()));
    }
    return Text.formatTable(componentRows)
        + (outputRows.size() == 1 ? "" : "\n" + Text.formatTable(outputRows))
        + (inputs.isEmpty() ? "" : "\n" + Text.formatTable(inputRows));
  }

  private static List<Input> describeInputs(
      Upstream upstream,
      RecordedTick recorded,
      Map<String, Map<String, HeldValue>> heldValuesByConsumer) {
    List<Input> inputs = new ArrayList<>();
    upstream
        .substations()
        .forEach(name -> inputs.add(new Input(name, null, formatHex(recorded.inputs().get(name)))));
    for (NetworkHistory.ComponentVersion version : upstream.components()) {
      String consumer = version.definition().name();
      for (String producer : version.definition().delayedInputs()) {
        inputs.add(
            upstream.heldNames().contains(producer)
                ? describeHeldInput(producer, consumer, heldValuesByConsumer.get(consumer))
                : new Input(
                    producer,
                    consumer,
                    recorded.isLinkAbsent(producer, consumer)
                        ? null
                        : formatHex(recorded.delayedInputs().get(producer))));
      }
    }
    return inputs;
  }

  private static Input describeHeldInput(
      String producer, String consumer, @Nullable Map<String, HeldValue> heldValues) {
    HeldValue held = heldValues == null ? null : heldValues.get(producer);
    return held == null
        ? new Input(producer, consumer, null, null, heldValues == null)
        : new Input(producer, consumer, formatHex(held.payload()), held.originTick(), false);
  }

  private static @Nullable String formatHex(byte @Nullable [] payload) {
    return payload == null ? null : HexFormat.of().formatHex(payload);
  }
}
