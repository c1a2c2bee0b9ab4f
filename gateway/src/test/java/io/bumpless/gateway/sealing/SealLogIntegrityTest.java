package io.bumpless.gateway.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.runtime.Storage;
import io.bumpless.runtime.StorageFile;
import io.bumpless.runtime.simulation.MemoryStorage;
import io.bumpless.runtime.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group's only gateway must tell a corrupt entry, which was acknowledged, from a torn write. */
class SealLogIntegrityTest {
  private static final String SEGMENT = "seal-0";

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

  @Test
  void singleGatewayStartsAfterATearAtAnyByteOfItsLastWrite() throws IOException {
    for (int keptBytes = 0; ; keptBytes++) {
      SealingCluster cluster = new SealingCluster(1, 1, 1);
      // The last byte of each payload then has one set bit, as in a frame with a flipped one.
      cluster.feed.setSenderCount(2);
      cluster.runForMs(220);
      SimulatedNode gateway = cluster.gateways.getFirst();
      MemoryStorage disk = gateway.getStorage();
      byte[] before = readSegment(disk);
      gateway.crashAtNextSync();
      assertThat(cluster.simulation.runUntil(() -> !gateway.isRunning(), Duration.ofSeconds(1)))
          .isTrue();
      byte[] after = readSegment(disk);
      int tearOffset = Arrays.mismatch(before, after) + keptBytes;
      if (Arrays.equals(before, tearOffset, before.length, after, tearOffset, after.length)) {
        assertThat(keptBytes).isGreaterThan(100);
        return;
      }
      try (StorageFile file = gateway.getStorage().open(SEGMENT, Storage.AccessPattern.RANDOM)) {
        file.write(0, ByteBuffer.wrap(before).put(0, after, 0, tearOffset));
      }

      gateway.start();

      // The history compares each tick in the log with its release before the power loss.
      cluster.waitUntilRecovered();
    }
  }

  private static byte[] readSegment(MemoryStorage disk) throws IOException {
    try (StorageFile file = disk.open(SEGMENT, Storage.AccessPattern.RANDOM)) {
      ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
      file.read(0, content);
      return content.array();
    }
  }
}
