package io.bumpless.pmu;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.pmu.frame.DataFrame;
import io.bumpless.pmu.frame.SampleFrames;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PmuReceiverTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int REQUEST_BYTES = 18;

  private final BlockingQueue<DataFrame> frames = new LinkedBlockingQueue<>();

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  @Test
  void requestsNewConfigurationAfterTcpReconnection() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      startReceiver(PmuReceiver.Protocol.TCP, server.getLocalPort());
      for (int format : List.of(0, 15)) {
        try (Socket socket = server.accept()) {
          socket
              .getOutputStream()
              .write(answerRequest(socket.getInputStream().readNBytes(REQUEST_BYTES), format));
          byte[] request = socket.getInputStream().readNBytes(REQUEST_BYTES);
          while (!isStartRequest(request)) {
            request = socket.getInputStream().readNBytes(REQUEST_BYTES);
          }
          socket.getOutputStream().write(answerRequest(request, format));
          assertThat(frames.take().stations().getFirst().frequencyHz()).isEqualTo(49.75);
        }
      }
    }
  }

  @Test
  void replacesAConnectionThatStaysSilent() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
      startReceiver(PmuReceiver.Protocol.TCP, server.getLocalPort());
      try (Socket silent = server.accept();
          Socket next = server.accept()) {
        assertThat(next.getPort()).isNotEqualTo(silent.getPort());
        assertThat(next.getInputStream().readNBytes(REQUEST_BYTES)).hasSize(REQUEST_BYTES);
      }
    }
  }

  @Test
  void repeatsLostUdpRequest() throws Exception {
    try (DatagramSocket server = new DatagramSocket(0, LOOPBACK)) {
      startReceiver(PmuReceiver.Protocol.UDP, server.getLocalPort());
      DatagramPacket request = new DatagramPacket(new byte[REQUEST_BYTES], REQUEST_BYTES);
      server.receive(request);
      do {
        server.receive(request);
        byte[] answer = answerRequest(request.getData(), 3);
        server.send(new DatagramPacket(answer, answer.length, request.getSocketAddress()));
      } while (!isStartRequest(request.getData()));

      assertThat(frames.take().idCode()).isEqualTo(SampleFrames.ID_CODE);
    }
  }

  private static byte[] answerRequest(byte[] request, int format) {
    assertThat(HexFormat.of().formatHex(request)).matches("aa4100120007.{16}000[25].{4}");
    return isStartRequest(request)
        ? SampleFrames.createData(0, 0, format)
        : SampleFrames.createConfiguration(format);
  }

  private static boolean isStartRequest(byte[] request) {
    return request[15] == 2;
  }

  private void startReceiver(PmuReceiver.Protocol protocol, int port) {
    PmuReceiver receiver =
        new PmuReceiver(
            new PmuReceiver.Source(protocol, LOOPBACK.getHostAddress(), port, SampleFrames.ID_CODE),
            frames::add);
    var _ =
        executor.submit(
            () -> {
              receiver.receiveFrames();
              return null;
            });
  }
}
