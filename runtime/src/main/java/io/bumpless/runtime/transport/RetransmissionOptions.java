package io.bumpless.runtime.transport;

import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The socket options with which a lost packet of a cycle is sent again within the cycle. By default
 * Linux waits at least 200 ms. See journal/packet-loss.md.
 */
final class RetransmissionOptions {
  /** Empty before Linux 6.15. */
  static final List<TcpOption> SUPPORTED =
      Stream.of(
              new TcpOption("TCP_RTO_MIN_US", TcpOption.IPPROTO_TCP, 45, 20_000),
              new TcpOption("TCP_RTO_MAX_MS", TcpOption.IPPROTO_TCP, 44, 1000))
          .filter(RetransmissionOptions::isSupported)
          .toList();

  private RetransmissionOptions() {}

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
