package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.state.Artifacts;
import io.bumpless.model.Sha256;
import io.bumpless.model.validation.NetworkLimits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArtifactStoreTest {
  private static final int CAPACITY =
      (int) (Artifacts.MAX_TOTAL_BYTES / NetworkLimits.MAX_ARTIFACT_BYTES);

  private final ManagerFixture cluster = ManagerFixture.createRunning();
  private final byte[] jar = new byte[NetworkLimits.MAX_ARTIFACT_BYTES];

  @Test
  void fullStoreEvictsTheOldestJarThatNothingNames() {
    storeJar(0);
    cluster.network.getComponent("filter-0").artifactSha256 = getSha256(0);
    cluster.applyChange("upgrade");

    IntStream.rangeClosed(1, CAPACITY).forEach(this::storeJar);

    assertThat(readJar(0)).hasSameSizeAs(jar);
    assertThatThrownBy(() -> readJar(1)).hasMessageContaining("do not store");
    assertThat(readJar(2)).hasSameSizeAs(jar);
  }

  private void storeJar(int index) {
    cluster.awaitResult(cluster.service.storeArtifact(getSha256(index), jar));
  }

  private byte[] readJar(int index) {
    return cluster.awaitResult(cluster.service.readArtifact(getSha256(index)));
  }

  private static String getSha256(int index) {
    return Sha256.computeHex(new byte[] {(byte) index});
  }
}
