package io.bumpless.benchmarks.comparison;

import io.bumpless.engine.Instance;
import io.bumpless.engine.Migration;
import io.bumpless.engine.State;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.Arrays;
import java.util.function.Function;

/** A loaded component and its state, stepped by one thread at a time. */
public record RunningComponent(Instance instance, State state) {
  public static Instance loadInstance(ComponentSpec component) {
    return new Instance(ComponentCode.getBuiltIn(), component.definition());
  }

  public static RunningComponent createInitial(Instance instance) {
    return new RunningComponent(instance, instance.createState().runToCompletion());
  }

  /** Takes ownership of {@code state}, and first migrates all of it if its format differs. */
  public static RunningComponent createSuccessor(Instance instance, State state) {
    if (instance.canRunOn(state)) {
      return new RunningComponent(instance, state);
    }
    try (state;
        Migration migration = instance.startMigration(state)) {
      return new RunningComponent(instance, migration.runToCompletion());
    }
  }

  /** Returns the output of {@code tick}. {@code payloads} has each input by its producer's name. */
  public byte[] runStep(long tick, Function<String, byte[]> payloads) {
    ComponentDefinition definition = instance.getDefinition();
    Value[] inputs = new Value[definition.inputs().size() + definition.delayedInputs().size()];
    Arrays.setAll(inputs, _ -> new Value());
    for (int index = 0; index < definition.inputs().size(); index++) {
      byte[] payload = payloads.apply(definition.inputs().get(index));
      inputs[index].wrap(ValueKind.PRESENT, payload, 0, payload.length);
    }
    Value output = new Value();
    instance.step(state, tick, inputs, output);
    return output.copyPayload();
  }
}
