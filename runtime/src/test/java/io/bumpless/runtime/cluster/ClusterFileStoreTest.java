package io.bumpless.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.NodeRole;
import io.bumpless.protocol.ClusterFileMessage.Version;
import io.bumpless.protocol.api.ClusterFiles;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileStoreTest {
  private static final Cluster INITIAL =
      new Cluster(
          List.of(
              createMember("m", NodeRole.MANAGER, 0),
              createMember("w", NodeRole.WORKER, 0),
              createMember("v", NodeRole.WORKER, 0)),
          List.of());

  @TempDir Path root;
  private final List<Cluster> adopted = new ArrayList<>();
  private ClusterDirectory administration;
  private ClusterDirectory host;
  private Credential credential;
  private ClusterFileStore store;

  @BeforeEach
  void createHost() throws IOException {
    administration = new ClusterDirectory(root.resolve("administration"));
    administration.createCluster(INITIAL);
    host = new ClusterDirectory(root.resolve("host"));
    INITIAL.writeFile(host.getClusterFile());
    Path credentialDirectory = Files.createDirectories(host.getCredentialDirectory("w"));
    try (Stream<Path> files = Files.list(administration.getCredentialDirectory("w"))) {
      for (Path file : files.toList()) {
        Files.copy(file, credentialDirectory.resolve(file.getFileName()));
      }
    }
    restartStore();
  }

  @Test
  void adoptsANewerLocalRevisionOnceAndNeverAnOlderOne() throws IOException {
    Cluster added = INITIAL.withMember(createMember("g", NodeRole.GATEWAY, 1));
    Cluster replaced = added.withMember(createMember("m", NodeRole.MANAGER, 2));

    installCluster(replaced);
    store.reloadFiles();
    installCluster(added);

    assertThat(adopted).containsExactly(replaced);
    assertThat(store.getSnapshot().files().clusterFile())
        .as("an unsigned file is not passed on")
        .isEmpty();
  }

  @Test
  void ignoresAFileThatAddsAManagerOrDropsANodeOrItsRole() throws IOException {
    installCluster(INITIAL.withMember(createMember("x", NodeRole.MANAGER, 1)));
    installCluster(INITIAL.withMember(createMember("w", NodeRole.GATEWAY, 1)));
    installCluster(new Cluster(List.of(createMember("m", NodeRole.MANAGER, 1)), List.of()));
    installCluster(INITIAL.withoutMember("m"));

    assertThat(adopted).isEmpty();
  }

  @Test
  void ignoresEveryPrefixOfAFileThatIsBeingCopied() throws IOException {
    Cluster replaced = INITIAL.withMember(createMember("w", NodeRole.WORKER, 1));
    replaced.writeFile(host.getClusterFile());
    byte[] content = Files.readAllBytes(host.getClusterFile());
    for (int length = 0; length <= content.length; length++) {
      Files.write(host.getClusterFile(), Arrays.copyOf(content, length));
      store.reloadFiles();
    }
    assertThat(adopted).isEmpty();

    store.reloadFiles();
    assertThat(adopted).containsExactly(replaced);
  }

  @Test
  void keepsAPeersFilesAcrossARestartAndIgnoresOlderOnes() throws IOException {
    var removedCertificate = administration.readCredential("v").certificate();
    administration.writeMember(createMember("g", NodeRole.GATEWAY, 1));
    ClusterFiles older = readSignedFiles(administration);
    administration.removeMember("v");

    store.adoptFiles(readSignedFiles(administration));
    store.adoptFiles(older);
    restartStore();

    assertThat(store.getCluster().members())
        .extracting(Member::name)
        .containsExactly("m", "w", "g");
    assertThat(store.getSnapshot())
        .isEqualTo(
            new ClusterFileStore.Snapshot(readSignedFiles(administration), new Version(2, 3), 1));
    assertThatThrownBy(() -> credential.verifyCertificate(removedCertificate))
        .hasMessageContaining("revoked");
  }

  @Test
  void keepsTheAddressesThatAreEditedForThisMachine() throws IOException {
    Member proxied = new Member("v", NodeRole.WORKER, "zone", 0, "proxy.example", 9000, 0, 0);
    INITIAL.withMember(proxied).writeFile(host.getClusterFile());
    restartStore();
    administration.writeMember(createMember("m", NodeRole.MANAGER, 1));

    store.adoptFiles(readSignedFiles(administration));

    assertThat(store.getCluster().members())
        .contains(proxied, createMember("m", NodeRole.MANAGER, 1));
  }

  @Test
  void refusesAPeersFileThatIsEditedUnsignedOrAnotherClusters() throws IOException {
    ClusterDirectory other = new ClusterDirectory(root.resolve("other"));
    other.createCluster(INITIAL);
    other.writeMember(createMember("g", NodeRole.GATEWAY, 1));
    administration.writeMember(createMember("g", NodeRole.GATEWAY, 1));
    String signed = readSignedFiles(administration).clusterFile();

    for (ClusterFiles files :
        List.of(
            new ClusterFiles(signed.replace("7400", "7500"), ""),
            new ClusterFiles(signed + "node.g.port=7500\n", ""),
            new ClusterFiles(ClusterFileFormat.formatText(administration.readCluster()), ""),
            new ClusterFiles(readSignedFiles(other).clusterFile(), ""),
            new ClusterFiles("", readSignedFiles(other).revocationList()))) {
      assertThatThrownBy(() -> store.adoptFiles(files))
          .hasMessageContaining("this cluster's authority");
    }
    assertThat(adopted).isEmpty();
    assertThat(store.getSnapshot().version()).isEqualTo(new Version(0, 0));
  }

  private void restartStore() throws IOException {
    credential = host.readCredential("w");
    store =
        new ClusterFileStore(
            host.readCluster(), host.getClusterFile(), credential, root.resolve("data"));
    store.setListener(adopted::add);
  }

  private void installCluster(Cluster cluster) throws IOException {
    cluster.writeFile(host.getClusterFile());
    store.reloadFiles();
    store.reloadFiles();
  }

  private static ClusterFiles readSignedFiles(ClusterDirectory directory) throws IOException {
    return new ClusterFiles(
        Files.readString(directory.getClusterFile()),
        Files.readString(directory.getRevocationFile()));
  }

  /** A node of a later revision has two predecessors. */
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
