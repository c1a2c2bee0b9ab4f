package io.bumpless.rig.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.rig.scenario.FaultEffect;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RelayTest {
  private static final long DELAY_US = 7_000;

  @AutoClose private final Relay relay = new Relay();
  @AutoClose private final Socket client = new Socket();
  @AutoClose private Socket server;

  @BeforeEach
  void connectThroughRelay() throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(anyPort);
      client.connect(
          relay.addRoute(
              new Relay.Route(
                  "client",
                  anyPort,
                  "server",
                  (InetSocketAddress) listener.getLocalSocketAddress(),
                  DELAY_US)));
      server = listener.accept();
    }
  }

  @Test
  void partitionHoldsBackDataAndCloseUntilHealed() throws IOException {
    Runnable heal = relay.applyEffect(new FaultEffect.Partition(false), Set.of("server"));
    client.getOutputStream().write(7);
    client.close();
    assertNothingArrives(server);

    heal.run();

    assertThat(server.getInputStream().readAllBytes()).containsExactly(7);
  }

  @Test
  void forwardsTheDataOfAClientThatClosesBeforeTheServerIsConnected() throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(anyPort);
      InetSocketAddress address =
          relay.addRoute(
              new Relay.Route(
                  "client",
                  anyPort,
                  "server",
                  (InetSocketAddress) listener.getLocalSocketAddress(),
                  0));
      for (int index = 0; index < 100; index++) {
        try (Socket sender = new Socket(address.getAddress(), address.getPort())) {
          sender.getOutputStream().write(index);
        }
        try (Socket receiver = listener.accept()) {
          assertThat(receiver.getInputStream().readAllBytes()).containsExactly(index);
        }
      }
    }
  }

  @Test
  void routeDelaysBothDirections() throws IOException {
    long startNs = System.nanoTime();
    client.getOutputStream().write(7);
    server.getOutputStream().write(server.getInputStream().read());

    assertThat(client.getInputStream().read()).isEqualTo(7);
    assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(2 * 1000 * DELAY_US);
  }

  @Test
  void nodesOnOneSideReachEachOther() throws IOException {
    relay.applyEffect(new FaultEffect.Partition(false), Set.of("server", "client"));
    client.getOutputStream().write(7);

    assertThat(server.getInputStream().read()).isEqualTo(7);
  }

  @Test
  void nodeBehindOneWayPartitionOnlyReceives() throws IOException {
    relay.applyEffect(new FaultEffect.Partition(true), Set.of("server"));
    client.getOutputStream().write(7);
    server.getOutputStream().write(8);

    assertThat(server.getInputStream().read()).isEqualTo(7);
    assertNothingArrives(client);
  }

  @Test
  void slowLinkPreservesLargeTransfer() throws Exception {
    relay.applyEffect(new FaultEffect.SlowLink(5_000, 1000), Set.of("server"));
    byte[] data = new byte[32 << 20];
    new SplittableRandom(1).nextBytes(data);
    FutureTask<byte[]> received = new FutureTask<>(server.getInputStream()::readAllBytes);
    Thread.startVirtualThread(received);

    client.getOutputStream().write(data);
    client.close();

    assertThat(Arrays.mismatch(received.get(), data)).isEqualTo(-1);
  }

  private static void assertNothingArrives(Socket socket) throws IOException {
    socket.setSoTimeout(200);
    assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
