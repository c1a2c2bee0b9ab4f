package io.bumpless.pmu;

import io.bumpless.pmu.frame.StreamDecoder;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;

/** A blocking socket to a PMU. Each call fails after {@link #TIMEOUT_MS}. */
sealed interface PmuSocket extends Closeable {
  int TIMEOUT_MS = 500;

  void connect(InetSocketAddress address) throws IOException;

  void sendFrame(byte[] frame) throws IOException;

  /** Passes the next bytes that arrive to {@code decoder}, by way of {@code buffer}. */
  void receiveBytes(byte[] buffer, StreamDecoder decoder) throws IOException;

  record Tcp(Socket socket) implements PmuSocket {
    @Override
    public void connect(InetSocketAddress address) throws IOException {
      socket.setSoTimeout(TIMEOUT_MS);
      socket.setTcpNoDelay(true);
      socket.connect(address, TIMEOUT_MS);
    }

    @Override
    public void sendFrame(byte[] frame) throws IOException {
      socket.getOutputStream().write(frame);
    }

    @Override
    public void receiveBytes(byte[] buffer, StreamDecoder decoder) throws IOException {
      int length = socket.getInputStream().read(buffer);
      if (length < 0) {
        throw new EOFException("the PMU closed the connection");
      }
      decoder.decodeBytes(ByteBuffer.wrap(buffer, 0, length));
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  record Udp(DatagramSocket socket) implements PmuSocket {
    @Override
    public void connect(InetSocketAddress address) throws IOException {
      socket.setSoTimeout(TIMEOUT_MS);
      socket.connect(address);
    }

    @Override
    public void sendFrame(byte[] frame) throws IOException {
      socket.send(new DatagramPacket(frame, frame.length));
    }

    @Override
    public void receiveBytes(byte[] buffer, StreamDecoder decoder) throws IOException {
      DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
      socket.receive(packet);
      decoder.decodeBytes(ByteBuffer.wrap(buffer, 0, packet.getLength()));
      decoder.finishSegment();
    }

    @Override
    public void close() {
      socket.close();
    }
  }
}
