package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.runtime.Transport;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gateway with more clients than its cycle loop keeps. */
@Timeout(120)
class ClientLoopsTest {
  /** More than a connection may have undelivered, so that reading pauses and resumes. */
  private static final int MESSAGE_COUNT = 300;

  private TestGateway gateway;

  @BeforeEach
  void startGateway(@TempDir Path path) throws IOException {
    gateway =
        new TestGateway(
            path,
            (sender, message) ->
                gateway
                    .getTransport()
                    .send(sender, new SubstationReply.Rejected(message.toString())));
  }

  @AfterEach
  void stopGateway() throws IOException {
    gateway.close();
  }

  @Test
  void answersEveryClientInOrder() throws Exception {
    List<RawPeer> peers = connectConcentrators(PoolGroup.MAX_MAIN_CLIENT_COUNT + 8);

    for (int index = 0; index < MESSAGE_COUNT; index++) {
      for (RawPeer peer : peers) {
        peer.sendMessage(new SubstationRequest.Heartbeat(index));
      }
    }

    for (RawPeer peer : peers) {
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        assertThat(peer.readRejection())
            .isEqualTo(new SubstationRequest.Heartbeat(index).toString());
      }
    }
  }

  @Test
  void limitsTheConnectionsOfASubstationAcrossLoops() throws Exception {
    connectConcentrators(PoolGroup.MAX_MAIN_CLIENT_COUNT - 1);
    Credential credential =
        gateway.directory.issueCredential(new Identity(Identity.Kind.SUBSTATION, "north"));
    List<RawPeer> peers = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      peers.add(gateway.connectPeer(credential, Transport.TrafficClass.CYCLE));
      peers.getLast().sendMessage(new SubstationRequest.Heartbeat(1)).readRejection();
    }

    for (RawPeer evicted : peers.subList(0, 2)) {
      assertThatThrownBy(evicted::readFrame)
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(SocketTimeoutException.class);
    }
    assertThat(peers.get(2).sendMessage(new SubstationRequest.Heartbeat(2)).readRejection())
        .contains("2");
  }

  private List<RawPeer> connectConcentrators(int count) throws Exception {
    List<RawPeer> peers = new ArrayList<>();
    while (peers.size() < count) {
      peers.add(gateway.connectConcentrator(Transport.TrafficClass.CYCLE));
    }
    return peers;
  }
}
