package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.TransferMessage;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.transfer.LinkProgress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BulkProgressTest {
  private static final int MESSAGE_BYTES = 32 << 20;

  private final BlockingQueue<String> senders = new LinkedBlockingQueue<>();
  private TestGateway gateway;
  private RawPeer peer;
  private LinkProgress link;

  @BeforeEach
  void connectPeer(@TempDir Path path) throws Exception {
    gateway = new TestGateway(path, (sender, _) -> senders.add(sender));
    peer = gateway.connectConcentrator(Transport.TrafficClass.BULK);
    peer.sendMessage(new SubstationRequest.Heartbeat(1));
    link = new LinkProgress(gateway.getTransport(), senders.take());
  }

  @AfterEach
  void closeConnection() throws IOException {
    gateway.close();
  }

  @Test
  void reportsAMessageThatArrivesSlowly() throws Exception {
    peer.sendMessage(new SubstationRequest.Heartbeat(2));
    senders.take();
    assertThat(link.checkProgress()).isFalse();

    peer.sendBytes(ByteBuffer.allocate(Integer.BYTES).putInt(1 << 20).array());
    while (!link.checkProgress()) {
      peer.sendBytes(new byte[100]);
      Thread.sleep(20);
    }
  }

  @Test
  void reportsAMessageThatLeavesSlowly() throws Exception {
    peer.sendMessage(new SubstationRequest.Heartbeat(2));
    gateway
        .getTransport()
        .send(
            senders.take(),
            Transport.TrafficClass.BULK,
            new TransferMessage.Chunk(0, 0, new byte[MESSAGE_BYTES]));

    int readBytes = 0;
    while (!link.checkProgress()) {
      readBytes += peer.readBytes(16 << 10).length;
      Thread.sleep(20);
    }

    assertThat(readBytes).isLessThan(MESSAGE_BYTES);
  }
}
