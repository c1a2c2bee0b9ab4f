package io.bumpless.runtime.transport;

import io.netty.channel.unix.Socket;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Off-heap bytes that system calls read and write without another copy. */
final class SocketBuffer {
  final ByteBuffer bytes;
  private final long address;

  SocketBuffer(int capacityBytes) {
    bytes = ByteBuffer.allocateDirect(capacityBytes);
    address = MemorySegment.ofBuffer(bytes).address();
  }

  /** Appends what {@code socket} has received, up to the limit. */
  void receiveFrom(Socket socket) throws IOException {
    int count = socket.recvAddress(address, bytes.position(), bytes.limit());
    if (count < 0) {
      throw new EOFException("the peer has closed the connection");
    }
    bytes.position(bytes.position() + count);
  }

  /** Sends as many of the remaining bytes as {@code socket} takes. */
  void sendTo(Socket socket) throws IOException {
    SendCounter.countSend();
    bytes.position(bytes.position() + socket.sendAddress(address, bytes.position(), bytes.limit()));
  }
}
