package io.bumpless.model;

import java.util.List;

/**
 * What a component's code declares for one definition. Only a worker loads code, so managers ask
 * one.
 *
 * @param stateBytes size of the initial state
 * @param isStateful true also if the state starts empty and can grow
 * @param stateFormat identifies the state layout; a different value requires a migration
 * @param outputType payload type of the output; empty if untyped
 * @param inputTypes payload type of each input, then of each delayed input; an empty type accepts
 *     any
 */
public record ComponentProfile(
    long stateBytes,
    boolean isStateful,
    String stateFormat,
    String outputType,
    List<String> inputTypes) {
  /**
   * Accounts for a saved or migrated state whose growable tables make it larger than the initial
   * state.
   */
  public ComponentProfile withMinStateBytes(long sizeBytes) {
    return new ComponentProfile(
        Math.max(stateBytes, sizeBytes), isStateful, stateFormat, outputType, inputTypes);
  }
}
