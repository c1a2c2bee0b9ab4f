package io.bumpless.engine;

import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentDefinition.FailedInputPolicy;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Builds definitions, instances and values for the tests of this package. */
final class TestComponents {
  private TestComponents() {}

  /** Returns a probe definition; each of {@code params} is {@code name=value}. */
  static ComponentDefinition define(
      String name,
      String version,
      List<String> inputs,
      List<String> delayedInputs,
      String... params) {
    SortedMap<String, String> values = new TreeMap<>();
    for (String param : params) {
      String[] parts = param.split("=", 2);
      values.put(parts[0], parts[1]);
    }
    return new ComponentDefinition(
        name,
        "probe",
        null,
        version,
        inputs,
        delayedInputs,
        5,
        values,
        FailedInputPolicy.FAIL,
        false);
  }

  static ComponentDefinition defineProbe(String... params) {
    return define("probe-0", "1", List.of("input"), List.of(), params);
  }

  /** Returns a network whose substation "sub" takes its commands from the component "sink". */
  static Network createNetwork(ComponentDefinition... definitions) {
    return new Network(
        new Timing(20, 100_000, 40_000),
        List.of(new SubstationSpec("sub", "sink", null)),
        Stream.of(definitions)
            .map(definition -> new ComponentSpec(definition, 1, List.of()))
            .toList());
  }

  static Instance load(ComponentDefinition definition) {
    return new Instance(ComponentCode.getBuiltIn(), definition);
  }

  static Instance loadProbe(String... params) {
    return load(defineProbe(params));
  }

  static Instance createInstance(Function<Setup, Component> factory) {
    ComponentType type =
        new ComponentType() {
          @Override
          public String getName() {
            return "test";
          }

          @Override
          public Component create(Setup setup) {
            return factory.apply(setup);
          }
        };
    return Instance.createUninstrumented(type, defineProbe());
  }

  /** Returns a component that only migrates. */
  static Component createMigrating(Consumer<MigrationPlan> planner) {
    return new Component() {
      @Override
      public void step(Step step) {}

      @Override
      public void planMigration(MigrationPlan plan) {
        planner.accept(plan);
      }
    };
  }

  static State createState(Instance instance) {
    return instance.createState().runToCompletion();
  }

  static Value createValue(long... numbers) {
    byte[] payload = new byte[numbers.length * Long.BYTES];
    wrap(payload).asLongBuffer().put(numbers);
    Value value = new Value();
    value.wrap(ValueKind.PRESENT, payload, 0, payload.length);
    return value;
  }

  static Value createMarker(ValueKind kind) {
    Value value = new Value();
    value.setMarker(kind);
    return value;
  }

  /** Steps once, and returns a copy of the output. */
  static Value runStep(Instance instance, State state, long tick, Value... inputs) {
    Value output = new Value();
    instance.step(state, tick, inputs, output);
    output.wrap(output.kind(), output.copyPayload(), 0, output.length());
    return output;
  }

  static long getFirstLong(Value value) {
    return wrap(value.copyPayload()).getLong();
  }

  /** Returns the records of all tables. */
  static byte[] copyRecords(State state) {
    byte[] snapshot = StateCopies.copyToBytes(state);
    return Arrays.copyOfRange(
        snapshot, snapshot.length - (int) state.getSizeBytes(), snapshot.length);
  }

  static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
