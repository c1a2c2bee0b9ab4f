package io.bumpless.engine.loader.instrument;

import io.bumpless.model.SemanticsVersion;

/**
 * Each difference between the engine's {@link SemanticsVersion}s. A change of what component code
 * computes, or of what it is charged, needs a constant here; see journal/semantics-versions.md.
 */
public enum SemanticsChange {
  /** A {@code HashMap} or {@code HashSet} iterates in insertion order. */
  ORDERED_HASH_COLLECTIONS(1),

  /** {@link CallGraphMetering} replaces {@link LeafMetering}. */
  CALL_GRAPH_METERING(1),

  /** A step of a JAR may exceed its budget while it fills caches. */
  CACHE_ALLOWANCE(1),

  /** Libraries see a machine with one core, instead of aborting the step when they inspect it. */
  SINGLE_CORE_MACHINE(1);

  private final int firstVersion;

  SemanticsChange(int firstVersion) {
    this.firstVersion = firstVersion;
  }

  public boolean isIn(int semanticsVersion) {
    return semanticsVersion >= firstVersion;
  }
}
