package io.bumpless.protocol;

/** Between gateways: sealing, activation and voter recovery. */
public sealed interface GatewayPeerMessage extends Message {
  /** Announces a restarted gateway, and asks for the receiver's promises and values. */
  record Recover(long incarnation) implements GatewayPeerMessage {}
}
