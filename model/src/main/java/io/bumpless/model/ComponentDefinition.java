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
 * @param delayedInputs components, read at the previous tick
 * @param wcetUs declared worst-case execution time of one step
 * @param params scalar values as text, and lists or maps as JSON text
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
    boolean stepWhenAbsent) {

  /** What a component does at a tick for which one of its inputs failed. */
  public enum FailedInputPolicy {
    /** Fails for that tick too. */
    FAIL,
    /** Treats that input as absent. */
    ABSENT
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
        stepWhenAbsent);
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
        stepWhenAbsent);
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
        stepWhenAbsent);
  }
}
