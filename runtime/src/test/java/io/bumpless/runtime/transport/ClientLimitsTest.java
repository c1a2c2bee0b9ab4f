package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.protocol.Codec;
import io.bumpless.protocol.Message;
import io.bumpless.runtime.security.Identity;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ClientLimitsTest {
  private final ClientLimits limits = new ClientLimits(Codec.of(Message.class));
  private long nowNs;

  @Test
  void admitsAFramePerMillisecondOnlyWithAScaledRate() throws ProtocolException {
    limits.scaleFrameRate(10);
    sendFramePerMillisecond();

    limits.scaleFrameRate(1);
    assertThatThrownBy(this::sendFramePerMillisecond).hasMessageContaining("500 frames");
  }

  @Test
  void admitsTheLargestInputAt100HzOnlyWithAScaledByteRate() throws ProtocolException {
    limits.scaleByteRate(2);
    sendLargestInputs();

    limits.scaleByteRate(1);
    assertThatThrownBy(this::sendLargestInputs).hasMessageContaining("8000000 bytes");
  }

  private void sendLargestInputs() throws ProtocolException {
    Identity peer = new Identity(Identity.Kind.SUBSTATION, "a");
    for (int count = 0; count < 10_000; count++) {
      nowNs += 10_000_000;
      limits.admitBytes(peer, 64 << 10, nowNs);
      limits.admitFrame(peer, ByteBuffer.allocate(16), nowNs);
    }
  }

  private void sendFramePerMillisecond() throws ProtocolException {
    Identity peer = new Identity(Identity.Kind.SUBSTATION, "a");
    for (int count = 0; count < 5_000; count++) {
      nowNs += 1_000_000;
      limits.admitFrame(peer, ByteBuffer.allocate(16), nowNs);
    }
  }
}
