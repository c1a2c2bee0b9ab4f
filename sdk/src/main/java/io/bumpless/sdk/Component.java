package io.bumpless.sdk;

/**
 * One stage of a control network.
 *
 * <p>A step must depend only on its tick, inputs, parameters and {@linkplain Table tables}, because
 * every replica must compute the same bytes. Java fields may hold constants and scratch space, but
 * nothing that a later step reads. One thread at a time calls a component object.
 */
@FunctionalInterface
public interface Component {

  /** Computes one tick. If this throws, its table writes are undone and the tick has failed. */
  void step(Step step);

  /**
   * Checks that this definition may take over the state of {@code previous}.
   *
   * @throws IllegalArgumentException to refuse the change; the operator sees the message
   */
  default void checkSuccessorOf(Predecessor previous) {}

  /**
   * States how to convert state whose format name or tables differ from this component's. The
   * default accepts added, dropped and enlarged tables under an unchanged format name.
   *
   * @throws IllegalArgumentException to refuse the source format; the operator sees the message
   */
  default void planMigration(MigrationPlan plan) {
    if (!plan.getSourceFormat().equals(plan.getTargetFormat())) {
      throw new IllegalArgumentException("the component does not override planMigration");
    }
  }

  /**
   * Writes a plausible payload of one input, for a rehearsal that has no live input. The default is
   * 8 bytes that hold the tick.
   */
  default void writeSampleInput(int inputIndex, long tick, Output sample) {
    sample.allocate(Long.BYTES).setLong(0, tick);
  }
}
