package io.bumpless.model;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that determines a component's outputs, and its declared cost. Placement is not part of
 * it.
 *
 * @param artifactSha256 lowercase hexadecimal hash of the JAR that provides {@code type}; null for
 *     a built-in type
 * @param inputs components or substations, read at the same tick
 * @param delayedInputs components, read at the previous tick, or held if they are slow; and signals
 * @param wcetUs declared worst-case execution time of one step
 * @param params scalar values as text, and lists or maps as JSON text
 * @param semanticsVersion the {@link SemanticsVersion} under which the component runs
 */
public record ComponentDefinition(
    String name,
    String type,
    @Nullable String artifactSha256,
    String version,
    List<String> inputs,
    List<String> delayedInputs,
    long wcetUs,
    SortedMap<String, String> params,
    FailedInputPolicy onFailedInput,
    boolean stepWhenAbsent,
    @Since(4) int semanticsVersion,
    @Since(4) StepRate rate) {

  private static final StepRate NO_RATE = new StepRate(0, 0, 0);

  /** What a component does at a tick for which one of its inputs failed. */
  public enum FailedInputPolicy {
    /** Fails for that tick too. */
    FAIL,
    /** Treats that input as absent. */
    ABSENT
  }

  /** Stored data and API requests without a rate stand for a step at every tick. */
  public ComponentDefinition {
    if (rate == null || rate.equals(NO_RATE)) {
      rate = StepRate.EVERY_TICK;
    }
  }

  /** Creates a definition with the current semantics that steps at every tick. */
  public ComponentDefinition(
      String name,
      String type,
      @Nullable String artifactSha256,
      String version,
      List<String> inputs,
      List<String> delayedInputs,
      long wcetUs,
      SortedMap<String, String> params,
      FailedInputPolicy onFailedInput,
      boolean stepWhenAbsent) {
    this(
        name,
        type,
        artifactSha256,
        version,
        inputs,
        delayedInputs,
        wcetUs,
        params,
        onFailedInput,
        stepWhenAbsent,
        SemanticsVersion.CURRENT,
        StepRate.EVERY_TICK);
  }

  /** Returns the declared time per tick, averaged over a period and rounded up. */
  public long computeMeanStepUs() {
    return Math.ceilDiv(wcetUs, rate.periodTicks());
  }

  public ComponentDefinition withWcet(long newWcetUs) {
    return new ComponentDefinition(
        name,
        type,
        artifactSha256,
        version,
        inputs,
        delayedInputs,
        newWcetUs,
        params,
        onFailedInput,
        stepWhenAbsent,
        semanticsVersion,
        rate);
  }

  public ComponentDefinition withRate(StepRate newRate) {
    return new ComponentDefinition(
        name,
        type,
        artifactSha256,
        version,
        inputs,
        delayedInputs,
        wcetUs,
        params,
        onFailedInput,
        stepWhenAbsent,
        semanticsVersion,
        newRate);
  }

  public ComponentDefinition withSemanticsVersion(int newSemanticsVersion) {
    return new ComponentDefinition(
        name,
        type,
        artifactSha256,
        version,
        inputs,
        delayedInputs,
        wcetUs,
        params,
        onFailedInput,
        stepWhenAbsent,
        newSemanticsVersion,
        rate);
  }

  public ComponentDefinition withArtifact(String sha256) {
    return new ComponentDefinition(
        name,
        type,
        sha256,
        version,
        inputs,
        delayedInputs,
        wcetUs,
        params,
        onFailedInput,
        stepWhenAbsent,
        semanticsVersion,
        rate);
  }

  public ComponentDefinition withInputsOf(ComponentDefinition source) {
    return new ComponentDefinition(
        name,
        type,
        artifactSha256,
        version,
        source.inputs,
        source.delayedInputs,
        wcetUs,
        params,
        onFailedInput,
        stepWhenAbsent,
        semanticsVersion,
        rate);
  }

  public ComponentDefinition withParams(SortedMap<String, String> newParams) {
    return new ComponentDefinition(
        name,
        type,
        artifactSha256,
        version,
        inputs,
        delayedInputs,
        wcetUs,
        newParams,
        onFailedInput,
        stepWhenAbsent,
        semanticsVersion,
        rate);
  }
}
