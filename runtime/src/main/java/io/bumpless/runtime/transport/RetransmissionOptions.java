package io.bumpless.runtime.transport;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.GatewayAssignment.GroupPlan;
import io.bumpless.runtime.security.Identity;
import io.bumpless.runtime.security.Identity.Kind;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.EnumSet;

/**
 * The socket options with which a lost packet of a cycle is sent again within the cycle. By default
 * Linux waits at least 200 ms. See journal/packet-loss.md.
 */
final class RetransmissionOptions {
  private static final TcpOption MIN_TIMEOUT =
      new TcpOption("TCP_RTO_MIN_US", TcpOption.IPPROTO_TCP, 45, 20_000);
  private static final TcpOption MAX_TIMEOUT =
      new TcpOption("TCP_RTO_MAX_MS", TcpOption.IPPROTO_TCP, 44, 1000);

  /** False before Linux 6.15. */
  private static final boolean IS_SUPPORTED = isSupported(MIN_TIMEOUT) && isSupported(MAX_TIMEOUT);

  private RetransmissionOptions() {}

  /** Sets the options of a cycle connection between {@code endpoint} and {@code peer}. */
  static void applyOptions(Socket socket, Endpoint endpoint, Identity peer) throws IOException {
    if (IS_SUPPORTED) {
      MAX_TIMEOUT.applyTo(socket);
      if (!isLossMasked(endpoint, peer)) {
        MIN_TIMEOUT.applyTo(socket);
      }
    }
  }

  /**
   * Returns true if other gateways carry copies of the connection's frames. It then keeps the long
   * timeout, because a short one also ends the wait of each acknowledgement before the next message
   * can carry it, which doubles the packets.
   */
  private static boolean isLossMasked(Endpoint endpoint, Identity peer) {
    return EnumSet.of(endpoint.identity.kind(), peer.kind())
            .equals(EnumSet.of(Kind.GATEWAY, Kind.WORKER))
        && endpoint.getNodeNames(NodeRole.GATEWAY).size() >= GroupPlan.MEMBER_COUNT;
  }

  private static boolean isSupported(TcpOption option) {
    try {
      Socket socket = Socket.newSocketStream();
      try {
        option.applyTo(socket);
        return true;
      } finally {
        socket.close();
      }
    } catch (IOException | ChannelException _) {
      return false;
    }
  }
}
