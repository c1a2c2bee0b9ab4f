package io.bumpless.runtime.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Allocates the addresses of one local cluster. A random 127.x.0.0/16 keeps concurrent clusters
 * apart, and the ports are below the ephemeral range, so that no outgoing connection takes the port
 * of a node that is down.
 */
public final class LoopbackAddresses {
  private static final int FIRST_PORT = 10_000;
  private static final int LAST_BASE_PORT = 28_000;
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private final RandomGenerator random = new SplittableRandom();
  private final String prefix = "127." + random.nextInt(1, 255) + ".";
  private int nextPort = random.nextInt(FIRST_PORT, LAST_BASE_PORT);

  /** Returns the address on which every node listens. */
  public String getNodeHost() {
    return prefix + "0.1";
  }

  /** Returns the address on which a proxy may listen for the client with {@code clientIndex}. */
  public String getProxyHost(int clientIndex) {
    return prefix + (1 + clientIndex / 250) + "." + (1 + clientIndex % 250);
  }

  /** Returns a port that is free on {@link #getNodeHost}, and that no earlier call returned. */
  public int allocatePort() throws IOException {
    while (nextPort < FIRST_EPHEMERAL_PORT) {
      int port = nextPort++;
      try (ServerSocketChannel socket = ServerSocketChannel.open()) {
        socket.bind(new InetSocketAddress(getNodeHost(), port));
        return port;
      } catch (BindException _) {
        // The port is in use.
      }
    }
    throw new IOException("no free port below " + FIRST_EPHEMERAL_PORT + " on " + getNodeHost());
  }
}
