package io.bumpless.benchmarks.roofline;

import io.bumpless.benchmarks.harness.LoopbackConnection;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;

/** Measures loopback TCP without TLS, framing or any work per message. */
final class NetworkRoofline {
  private NetworkRoofline() {}

  /** Times one message of {@code messageBytes} around a ring of {@code hopCount} threads. */
  static Roofline.Latency measureHops(int hopCount, int messageBytes, int sampleCount)
      throws IOException {
    List<LoopbackConnection> hops = new ArrayList<>();
    try {
      hops.add(LoopbackConnection.open());
      while (hops.size() < hopCount) {
        LoopbackConnection inbound = hops.getLast();
        LoopbackConnection outbound = LoopbackConnection.open();
        hops.add(outbound);
        startThread(() -> forwardMessages(inbound, outbound, messageBytes));
      }
      ByteBuffer message = ByteBuffer.allocateDirect(messageBytes);
      return LatencySampler.measureLatency(
          sampleCount,
          () -> {
            hops.getFirst().sendBytes(message.clear());
            hops.getLast().receiveBytes(message.clear());
          });
    } finally {
      for (LoopbackConnection hop : hops) {
        hop.close();
      }
    }
  }

  /** Returns the seconds that one connection needs to copy {@code source} to {@code target}. */
  static double measureTransfer(MemorySegment source, MemorySegment target) throws IOException {
    try (LoopbackConnection connection = LoopbackConnection.open()) {
      return LatencySampler.measureSeconds(
          () -> {
            startThread(
                () -> {
                  for (ByteBuffer chunk : Roofline.splitIntoChunks(source)) {
                    connection.sendBytes(chunk);
                  }
                });
            for (ByteBuffer chunk : Roofline.splitIntoChunks(target)) {
              connection.receiveBytes(chunk);
            }
          });
    }
  }

  private static void forwardMessages(
      LoopbackConnection inbound, LoopbackConnection outbound, int messageBytes)
      throws IOException {
    ByteBuffer message = ByteBuffer.allocateDirect(messageBytes);
    while (true) {
      inbound.receiveBytes(message.clear());
      outbound.sendBytes(message.flip());
    }
  }

  private static void startThread(LatencySampler.Operation operation) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                operation.run();
              } catch (ClosedChannelException | EOFException e) {
                // The measurement has ended and closed its connections.
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }
}
