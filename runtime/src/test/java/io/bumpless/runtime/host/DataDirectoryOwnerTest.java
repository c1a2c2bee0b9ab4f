package io.bumpless.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.NodeRole;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryOwnerTest {
  private static final Member NODE =
      new Member("node", NodeRole.WORKER, "north", 0, "127.0.0.1", 7400, 0, 0);
  private static final Cluster EARLIER_RELEASE_CLUSTER = new Cluster(List.of(NODE), List.of());

  @TempDir private Path dataDirectory;
  private ClusterDirectory directory;

  @BeforeEach
  void createCluster(@TempDir Path path) throws IOException {
    directory = new ClusterDirectory(path);
    directory.createCluster(new Cluster(List.of(NODE), List.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "seal-1", "assignment"})
  void newClusterRefusesDataWithoutAnOwnerUntilTheOwnerFileIsEmpty(String name) throws IOException {
    Files.createFile(dataDirectory.resolve(name));
    assertRefused(directory.readCluster());
    assertThat(dataDirectory.resolve("owner")).doesNotExist();

    Files.createFile(dataDirectory.resolve("owner"));

    assertClaimed(directory.readCluster());
  }

  @Test
  void newClusterClaimsAnUnusedMountPoint() throws IOException {
    Files.createDirectory(dataDirectory.resolve("lost+found"));

    assertClaimed(directory.readCluster());
  }

  @Test
  void upgradedClusterClaimsItsData() throws IOException {
    Files.createFile(dataDirectory.resolve("assignment"));

    assertClaimed(EARLIER_RELEASE_CLUSTER);
  }

  private void assertClaimed(Cluster cluster) throws IOException {
    openDirectory(cluster);
    assertThat(dataDirectory.resolve("owner")).isNotEmptyFile();
  }

  private void assertRefused(Cluster cluster) {
    assertThatThrownBy(() -> openDirectory(cluster))
        .hasMessageContaining("belongs to another node or cluster");
  }

  private void openDirectory(Cluster cluster) throws IOException {
    RoleHost.createNode(cluster, directory.readCredential(NODE.name()), dataDirectory).close();
  }
}
