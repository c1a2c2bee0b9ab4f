package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class LocalSocketTest {
  @Test
  void servesOnlyAddressesOfThisMachine() {
    assertThat(LocalSocket.isOnThisMachine(new InetSocketAddress("127.9.0.1", 7400))).isTrue();
    assertThat(LocalSocket.isOnThisMachine(new InetSocketAddress("203.0.113.77", 7400))).isFalse();
    assertThat(LocalSocket.isOnThisMachine(InetSocketAddress.createUnresolved("worker-0", 7400)))
        .isFalse();
  }
}
