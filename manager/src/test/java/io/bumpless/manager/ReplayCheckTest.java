package io.bumpless.manager;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.migration.ReplayCheck;
import io.bumpless.manager.state.Artifacts;
import io.bumpless.manager.state.ClusterState;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.LineageMessage.LastInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class ReplayCheckTest {
  private static final String CACHING_CLASS = "Lio/bumpless/sdk/DerivedCache;";
  private static final String PLAIN_CLASS = "Lio/bumpless/sdk/Table;";

  private final ManagerFixture cluster = ManagerFixture.createRunning();
  private long cutTick;

  @Test
  void builtInProbesNeedNoCheck() {
    assertThat(ReplayCheck.fromState(new ClusterState(cluster.log.readState()))).isNull();
  }

  @Test
  void refusesAnInputAfterTheCutOfAJarWithADerivedCache() throws IOException {
    ReplayCheck check = createCheck(CACHING_CLASS);

    check.handleLastInput("gateway-0", new LastInput(cutTick, 0));
    assertThatThrownBy(() -> check.handleLastInput("gateway-1", new LastInput(cutTick + 1, 0)))
        .hasMessageContaining("gateway-1 has an input")
        .hasMessageContaining("checkpoint of filter-0");
  }

  @Test
  void refusesAFailedCommandAfterTheCutOfAnyJar() throws IOException {
    ReplayCheck check = createCheck(PLAIN_CLASS);

    assertThatThrownBy(
            () -> check.handleLastInput("gateway-0", new LastInput(cutTick + 9, cutTick + 1)))
        .hasMessageContaining("gateway-0 has a failed command")
        .hasMessageContaining("checkpoint of filter-0");
  }

  @Test
  void acceptsInputsAfterTheCutOfAnotherJar() throws IOException {
    ReplayCheck check = createCheck(PLAIN_CLASS);

    assertThatCode(() -> check.handleLastInput("gateway-0", new LastInput(cutTick + 9, cutTick)))
        .doesNotThrowAnyException();
  }

  private ReplayCheck createCheck(String classContent) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("Filter.class"));
      zip.write(classContent.getBytes(StandardCharsets.UTF_8));
    }
    byte[] jar = bytes.toByteArray();
    String sha256 = Sha256.computeHex(jar);
    // Earlier releases kept JARs in the log.
    cluster.log.isLost = LogEntry.AddArtifact.class::isInstance;
    cluster.log.propose(
        VersionedCodec.ENTRY.encode(
            new LogEntry.StoreArtifact(new Artifacts.ArtifactChunk(sha256, jar.length, 0, jar))));
    cluster.runSeconds(1);
    cluster.network.getComponent("filter-0").artifactSha256 = sha256;
    cluster.applyChange("jar");
    cluster.takeCheckpoint();
    cutTick = cluster.getComponent("filter-0").cutTick();
    return requireNonNull(ReplayCheck.fromState(new ClusterState(cluster.log.readState())));
  }
}
