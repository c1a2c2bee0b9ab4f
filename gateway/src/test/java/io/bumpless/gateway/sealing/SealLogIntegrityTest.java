package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@link SealingFaultTest} shows that a single gateway does start after a torn write. */
class SealLogIntegrityTest {
  @ParameterizedTest
  @CsvSource({"10, 0", "0, 0", "10, 512"})
  void singleGatewayStopsOnACorruptRecord(int ageTicks, int zeroedBytes) throws IOException {
    SealingCluster cluster = new SealingCluster(1, 1, 1);
    cluster.runForMs(1020);
    SimulatedNode gateway = cluster.gateways.getFirst();
    gateway.crash();
    byte[] payload =
        InputFeed.createPayload(1, cluster.history.getReleases(0).lastKey() - ageTicks, 0);
    for (String name : gateway.getStorage().list("seal-")) {
      try (StorageFile file = gateway.getStorage().open(name, Storage.AccessPattern.RANDOM)) {
        ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
        file.read(0, content);
        int offset =
            new String(content.array(), StandardCharsets.ISO_8859_1)
                .indexOf(new String(payload, StandardCharsets.ISO_8859_1));
        if (offset >= 0) {
          file.write(
              offset,
              ByteBuffer.wrap(
                  zeroedBytes > 0 ? new byte[zeroedBytes] : new byte[] {(byte) (payload[0] ^ 4)}));
        }
      }
    }

    assertThatThrownBy(
            () -> {
              gateway.start();
              cluster.runForMs(1000);
            })
        .hasStackTraceContaining("is corrupt at offset")
        .hasStackTraceContaining("has no other gateway");
  }
}
