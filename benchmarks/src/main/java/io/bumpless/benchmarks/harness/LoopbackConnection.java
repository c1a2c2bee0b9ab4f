package io.bumpless.benchmarks.harness;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** Both ends of a blocking TCP connection on the loopback interface, used in one direction. */
public record LoopbackConnection(SocketChannel sender, SocketChannel receiver)
    implements Closeable {
  public static LoopbackConnection open() throws IOException {
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      SocketChannel sender = SocketChannel.open(server.getLocalAddress());
      sender.setOption(StandardSocketOptions.TCP_NODELAY, true);
      return new LoopbackConnection(sender, server.accept());
    }
  }

  /** Sends the remaining bytes of {@code buffer}. */
  public void sendBytes(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      sender.write(buffer);
    }
  }

  /** Blocks until {@code buffer} is full. */
  public void receiveBytes(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      if (receiver.read(buffer) < 0) {
        throw new EOFException("the sender closed with " + buffer.remaining() + " bytes missing");
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (receiver) {
      sender.close();
    }
  }
}
