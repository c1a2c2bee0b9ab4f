package io.bumpless.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.state.Artifacts;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.Sha256;
import io.bumpless.model.validation.NetworkLimits;
import io.bumpless.protocol.api.ArtifactUpload;
import io.bumpless.runtime.Storage;
import io.bumpless.runtime.simulation.MemoryStorage;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArtifactStoreTest {
  private static final int CAPACITY =
      (int) (Artifacts.MAX_TOTAL_BYTES / NetworkLimits.MAX_ARTIFACT_BYTES);

  private final ManagerFixture cluster = ManagerFixture.createRunning();
  private final MemoryStorage storage =
      cluster.simulation.getNode(ManagerFixture.MANAGER).getStorage();
  private final byte[] jar = createContent(200_000);
  private final String sha256 = Sha256.computeHex(jar);

  @Test
  void keepsAJarOutOfTheLog() throws IOException {
    cluster.awaitResult(cluster.service.storeArtifact(sha256, jar));
    cluster.replaceLeader();

    assertThat(readJar()).isEqualTo(jar);
    assertThat(cluster.log.entries).allMatch(entry -> entry.length < jar.length / 10);
  }

  @Test
  void movesTheJarOfAnEarlierReleaseFromTheLogToAFile() throws IOException {
    int chunkBytes = 128 << 10;
    for (int offset = 0; offset < jar.length; offset += chunkBytes) {
      byte[] bytes = Arrays.copyOfRange(jar, offset, Math.min(jar.length, offset + chunkBytes));
      logEntry(
          new LogEntry.StoreArtifact(
              new Artifacts.ArtifactChunk(sha256, jar.length, offset, bytes)));
    }
    cluster.runSeconds(2);

    assertThat(readJar()).isEqualTo(jar);
    assertThat(VersionedCodec.SNAPSHOT.encode(cluster.log.readState()))
        .hasSizeLessThan(jar.length / 10);
  }

  @Test
  void refusesContentWithAnotherHashAndKeepsNoFile() {
    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.service.storeArtifact(sha256, new byte[1])))
        .hasMessageContaining("expected " + sha256);
    assertThatThrownBy(() -> cluster.service.startUpload("../owner"))
        .hasMessageContaining("64 lowercase");
    assertThatThrownBy(() -> cluster.awaitResult(cluster.service.retainArtifact(sha256)))
        .hasMessageContaining("do not store");

    assertThat(storage.list("")).isEmpty();
  }

  @Test
  void refusesAnUploadToAnAlmostFullDiskAndKeepsRunning() {
    ArtifactUpload upload = cluster.awaitResult(cluster.service.startUpload(sha256));
    cluster.awaitResult(upload.appendBytes(jar));
    storage.setSpace(new Storage.Space(1 << 30, 1 << 20));

    assertThatThrownBy(() -> cluster.awaitResult(upload.appendBytes(jar)))
        .hasMessageContaining("free bytes");
    upload.discardUpload();

    cluster.applyChange("later");
    assertThat(storage.list("")).isEmpty();
  }

  @Test
  void deletesTheFileOfAJarThatTheLogNoLongerLists() {
    cluster.awaitResult(cluster.service.storeArtifact(sha256, jar));
    cluster.runSeconds(200);
    assertThat(storage.list("")).hasSize(1);

    IntStream.range(0, 20).forEach(index -> cluster.applyChange("change-" + index));
    cluster.runSeconds(70);

    assertThat(storage.list("")).isEmpty();
  }

  @Test
  void fullStoreEvictsTheOldestJarThatNothingNames() {
    listLargestJar(0);
    cluster.network.getComponent("filter-0").artifactSha256 = getSha256(0);
    cluster.applyChange("upgrade");

    IntStream.rangeClosed(1, CAPACITY).forEach(this::listLargestJar);

    assertThat(new ClusterState(cluster.log.readState()).getArtifacts().listSha256s())
        .contains(getSha256(0), getSha256(2))
        .doesNotContain(getSha256(1));
  }

  private void listLargestJar(int index) {
    logEntry(new LogEntry.AddArtifact(getSha256(index), NetworkLimits.MAX_ARTIFACT_BYTES));
  }

  private void logEntry(LogEntry entry) {
    cluster.log.propose(VersionedCodec.ENTRY.encode(entry));
    cluster.runSeconds(1);
  }

  private byte[] readJar() throws IOException {
    try (InputStream stream = cluster.awaitResult(cluster.service.openArtifact(sha256)).stream()) {
      return stream.readAllBytes();
    }
  }

  private static byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new SplittableRandom(1).nextBytes(content);
    return content;
  }

  private static String getSha256(int index) {
    return Sha256.computeHex(new byte[] {(byte) index});
  }
}
