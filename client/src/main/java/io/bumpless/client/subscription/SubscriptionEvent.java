package io.bumpless.client.subscription;

/** What a subscriber learns of a component. The events of one component are in tick order. */
public sealed interface SubscriptionEvent {
  String component();

  /**
   * An output on which a quorum of replicas agrees. A tick without an output has no event.
   *
   * @param unixUs the start of {@code tick}
   * @param hasFailed true if the step or one of its inputs failed; {@code payload} is then empty
   * @param payloadType the type that the component declares for its output, or empty
   */
  record Output(
      String component,
      long tick,
      long unixUs,
      long epoch,
      boolean hasFailed,
      String payloadType,
      byte[] payload)
      implements SubscriptionEvent {}

  /** Any outputs of the ticks in [{@code firstTick}, {@code endTick}) are lost. */
  record Loss(String component, long firstTick, long endTick) implements SubscriptionEvent {}

  /** The last output is no longer current. The subscription continues when the cause ends. */
  record Interruption(String component, Cause cause) implements SubscriptionEvent {}

  /** Why no outputs arrive. */
  enum Cause {
    /** The running network has no component with this name. */
    UNKNOWN_COMPONENT,
    /** No gateway answers, or none has a route or a quorum for the component. */
    UNAVAILABLE
  }
}
