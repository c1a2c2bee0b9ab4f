package io.bumpless.node.raft;

import io.bumpless.node.TestClusters;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Forwards a loopback port. A connection that is open during a partition stays open and never
 * carries data again, which models a TCP retransmission timeout that has backed off to minutes.
 */
final class PartitionProxy implements Closeable {
  private final String host;
  private final int targetPort;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicLong forwardedBytes = new AtomicLong();
  private ServerSocket listener;
  private volatile long nanosPerByte;
  private volatile Duration replyDelay = Duration.ZERO;

  PartitionProxy(String host, int targetPort) throws IOException {
    this.host = host;
    this.targetPort = targetPort;
    listener = startListener(TestClusters.allocatePort());
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void delayReplies(Duration delay) {
    replyDelay = delay;
  }

  /** Limits what each connection forwards to the target. */
  void limitRate(long bytesPerSecond) {
    nanosPerByte = 1_000_000_000 / bytesPerSecond;
  }

  long getForwardedBytes() {
    return forwardedBytes.get();
  }

  void startPartition() throws IOException {
    listener.close();
  }

  void endPartition() throws IOException {
    listener = startListener(getPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private ServerSocket startListener(int port) throws IOException {
    ServerSocket server = new ServerSocket();
    server.bind(new InetSocketAddress(host, port));
    Thread.startVirtualThread(() -> acceptConnections(server));
    return server;
  }

  private void acceptConnections(ServerSocket server) {
    while (!server.isClosed()) {
      try {
        Socket client = server.accept();
        sockets.add(client);
        try {
          Socket target = new Socket(host, targetPort);
          sockets.add(target);
          Thread.startVirtualThread(() -> forwardBytes(client, target, server, false));
          Thread.startVirtualThread(() -> forwardBytes(target, client, server, true));
        } catch (IOException _) {
          client.close();
        }
      } catch (IOException _) {
        // The listener is closed.
      }
    }
  }

  private void forwardBytes(
      Socket source, Socket destination, ServerSocket server, boolean isReply) {
    byte[] buffer = new byte[1 << 16];
    try {
      for (int count; (count = source.getInputStream().read(buffer)) > 0 && !server.isClosed(); ) {
        if (isReply) {
          Thread.sleep(replyDelay);
        } else {
          Thread.sleep(Duration.ofNanos(count * nanosPerByte));
          forwardedBytes.addAndGet(count);
        }
        destination.getOutputStream().write(buffer, 0, count);
      }
      if (!server.isClosed()) {
        destination.close();
      }
    } catch (IOException | InterruptedException _) {
      // One end has closed the connection.
    }
  }
}
