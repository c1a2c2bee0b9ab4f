package io.bumpless.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileWatcherTest {
  private static final Cluster INITIAL =
      new Cluster(
          List.of(createMember("m", NodeRole.MANAGER, 0), createMember("w", NodeRole.WORKER, 0)),
          List.of());

  private Path file;
  private ClusterFileWatcher watcher;

  @BeforeEach
  void createWatcher(@TempDir Path directory) {
    file = directory.resolve("cluster.properties");
    watcher = new ClusterFileWatcher(file, INITIAL);
  }

  @Test
  void adoptsANewerRevisionOnceAndNeverAnOlderOne() throws IOException {
    Cluster added = INITIAL.withMember(createMember("g", NodeRole.GATEWAY, 1));
    Cluster replaced = added.withMember(createMember("m", NodeRole.MANAGER, 2));
    assertThat(offerCluster(replaced)).contains(replaced);
    assertThat(watcher.readNewerRevision()).isEmpty();
    assertThat(offerCluster(added)).isEmpty();
  }

  @Test
  void ignoresAFileThatAddsAManagerOrDropsANodeOrItsRole() throws IOException {
    assertThat(offerCluster(INITIAL.withMember(createMember("x", NodeRole.MANAGER, 1)))).isEmpty();
    assertThat(offerCluster(INITIAL.withMember(createMember("w", NodeRole.GATEWAY, 1)))).isEmpty();
    assertThat(
            offerCluster(new Cluster(List.of(createMember("m", NodeRole.MANAGER, 1)), List.of())))
        .isEmpty();
  }

  @Test
  void ignoresEveryPrefixOfAFileThatIsBeingCopied() throws IOException {
    Cluster replaced = INITIAL.withMember(createMember("w", NodeRole.WORKER, 1));
    replaced.writeFile(file);
    byte[] content = Files.readAllBytes(file);
    for (int length = 0; length <= content.length; length++) {
      Files.write(file, Arrays.copyOf(content, length));
      assertThat(watcher.readNewerRevision()).isEmpty();
    }
    assertThat(watcher.readNewerRevision()).contains(replaced);
  }

  private Optional<Cluster> offerCluster(Cluster cluster) throws IOException {
    cluster.writeFile(file);
    assertThat(watcher.readNewerRevision()).isEmpty();
    return watcher.readNewerRevision();
  }

  private static Member createMember(String name, NodeRole role, long revision) {
    int managerPort = role == NodeRole.MANAGER ? 7401 : 0;
    return new Member(
        name,
        role,
        "zone",
        0,
        "127.0.0.1",
        7400,
        managerPort,
        managerPort,
        revision,
        revision == 0 ? List.of() : List.of(BigInteger.TEN, BigInteger.TWO));
  }
}
