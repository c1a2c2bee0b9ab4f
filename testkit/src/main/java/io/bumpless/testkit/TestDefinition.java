package io.bumpless.testkit;

import io.bumpless.engine.Instance;
import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.SemanticsVersion;
import io.bumpless.model.StepRate;
import io.bumpless.sdk.ComponentType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The entry that a network file would have for a component under test. */
public final class TestDefinition {
  private final String typeName;
  private final Function<ComponentDefinition, Instance> loader;
  private final SortedMap<String, String> parameters = new TreeMap<>();
  private String name = "component";
  private String version = "1";
  private List<String> inputs = List.of("input");
  private List<String> delayedInputs = List.of();
  private long wcetUs = 1000;
  private boolean stepWhenAbsent;
  private StepRate rate = StepRate.EVERY_TICK;
  private int semanticsVersion = SemanticsVersion.CURRENT;

  private TestDefinition(String typeName, Function<ComponentDefinition, Instance> loader) {
    this.typeName = typeName;
    this.loader = loader;
  }

  /** Tests a class on the class path. It works in a debugger, but has no execution budget. */
  public static TestDefinition of(ComponentType type) {
    return new TestDefinition(
        type.getName(), definition -> Instance.createUninstrumented(type, definition));
  }

  /** Tests a type of a JAR, loaded as a worker loads it. */
  public static TestDefinition ofJar(Path jar, String typeName) throws IOException {
    ComponentCode code = ComponentCode.loadJar(Files.readAllBytes(jar));
    return new TestDefinition(typeName, definition -> new Instance(code, definition));
  }

  public static TestDefinition ofBuiltIn(String typeName) {
    return new TestDefinition(
        typeName, definition -> new Instance(ComponentCode.getBuiltIn(), definition));
  }

  public TestDefinition setName(String name) {
    this.name = name;
    return this;
  }

  public TestDefinition setVersion(String version) {
    this.version = version;
    return this;
  }

  /** Names the inputs; the default is one input. */
  public TestDefinition setInputs(String... names) {
    inputs = List.of(names);
    return this;
  }

  public TestDefinition setDelayedInputs(String... names) {
    delayedInputs = List.of(names);
    return this;
  }

  /** Sets {@code wcet_us}; the default is 1000. */
  public TestDefinition setWcetUs(long wcetUs) {
    this.wcetUs = wcetUs;
    return this;
  }

  /** Sets {@code period_ticks} and {@code phase_ticks}; the default is a step at every tick. */
  public TestDefinition setPeriod(int periodTicks, int phaseTicks) {
    if (phaseTicks < 0 || phaseTicks >= periodTicks) {
      throw new IllegalArgumentException(
          "phaseTicks=%d is outside [0, periodTicks=%d)".formatted(phaseTicks, periodTicks));
    }
    rate = new StepRate(periodTicks, phaseTicks, periodTicks);
    return this;
  }

  public TestDefinition setStepWhenAbsent(boolean stepWhenAbsent) {
    this.stepWhenAbsent = stepWhenAbsent;
    return this;
  }

  /** Runs the component as an earlier release did; the default is the current semantics. */
  public TestDefinition setSemanticsVersion(int semanticsVersion) {
    this.semanticsVersion = semanticsVersion;
    return this;
  }

  /** Sets a parameter to the text of {@code value}. */
  public TestDefinition setParameter(String parameterName, Object value) {
    parameters.put(parameterName, value.toString());
    return this;
  }

  Instance loadInstance() {
    return loader.apply(
        new ComponentDefinition(
            name,
            typeName,
            null,
            version,
            inputs,
            delayedInputs,
            wcetUs,
            new TreeMap<>(parameters),
            ComponentDefinition.FailedInputPolicy.FAIL,
            stepWhenAbsent,
            semanticsVersion,
            rate));
  }
}
