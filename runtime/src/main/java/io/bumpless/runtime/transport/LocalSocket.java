package io.bumpless.runtime.transport;

import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import org.jspecify.annotations.Nullable;

/**
 * A Unix domain socket between two nodes of one machine. It carries the same bytes as TCP, TLS
 * included, for less of the kernel's time (journal/large-scenarios.md).
 *
 * <p>Its abstract name is derived from a node's TCP address.
 */
final class LocalSocket extends Socket {
  LocalSocket() {
    this(newSocketDomain0());
  }

  LocalSocket(int descriptor) {
    super(descriptor);
  }

  /**
   * Returns true if {@code address} belongs to this machine. It blocks. Any local user can bind an
   * abstract name, and must not be able to divert the connections to another machine.
   */
  static boolean isOnThisMachine(InetSocketAddress address) {
    InetAddress host = address.getAddress();
    try {
      return host != null
          && (host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null);
    } catch (SocketException _) {
      return false;
    }
  }

  /** Returns a connected socket, or null if no node of this machine accepts at {@code address}. */
  static @Nullable LocalSocket tryConnect(InetSocketAddress address) throws IOException {
    LocalSocket socket = new LocalSocket();
    try {
      socket.connect(toLocalAddress(address));
      return socket;
    } catch (IOException _) {
      socket.close();
      return null;
    }
  }

  /** Returns how a log names the peer of an accepted socket of either kind. */
  static @Nullable Object describePeer(Socket socket) {
    return socket instanceof LocalSocket ? "a process of this machine" : socket.remoteAddress();
  }

  static DomainSocketAddress toLocalAddress(InetSocketAddress address) {
    return new DomainSocketAddress(
        "\0bumpless/" + address.getAddress().getHostAddress() + ":" + address.getPort());
  }
}
