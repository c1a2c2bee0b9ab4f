package io.bumpless.protocol;

/** From a gateway to a substation client. */
public sealed interface SubstationReply extends Message {
  /** A request that the gateway will not serve, and the cause. */
  record Rejected(String reason) implements SubstationReply {}
}
