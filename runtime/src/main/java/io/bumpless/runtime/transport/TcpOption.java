package io.bumpless.runtime.transport;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.List;

/** An integer option of a Linux socket; see tcp(7). */
public record TcpOption(String name, int level, int number, int value) {
  private static final int SOL_SOCKET = 1;
  static final int IPPROTO_TCP = 6;

  /**
   * Returns the options that make the kernel close a connection whose peer has acknowledged nothing
   * for {@code timeoutS}. It probes after {@code idleS} without data, which also keeps the state of
   * firewalls alive. The kernel of a slow peer still answers, and so does one behind a slow link.
   */
  public static List<TcpOption> listKeepaliveOptions(int idleS, int timeoutS) {
    return List.of(
        new TcpOption("SO_KEEPALIVE", SOL_SOCKET, 9, 1),
        new TcpOption("TCP_KEEPIDLE", IPPROTO_TCP, 4, idleS),
        new TcpOption("TCP_KEEPINTVL", IPPROTO_TCP, 5, 1),
        new TcpOption("TCP_USER_TIMEOUT", IPPROTO_TCP, 18, 1000 * timeoutS));
  }

  void applyTo(Socket socket) throws IOException {
    socket.setIntOpt(level, number, value);
  }
}
