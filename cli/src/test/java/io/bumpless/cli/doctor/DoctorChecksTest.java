package io.bumpless.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.cli.InProcessCluster;
import io.bumpless.cli.deployment.HostBundles;
import io.bumpless.model.NodeRole;
import io.bumpless.node.Node;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DoctorChecksTest {
  private static final Member WORKER =
      new Member("worker-0", NodeRole.WORKER, "north", 0, "127.0.0.1", 7400, 0, 0);

  @Test
  void onlyKeysNeedTheServiceUserAsTheirOwner(@TempDir Path path) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path.resolve("site"));
    directory.createCluster(new Cluster(List.of(WORKER), List.of()));
    directory.revokeCertificate(BigInteger.ONE);
    assertThat(Files.getPosixFilePermissions(directory.getRevocationFile()))
        .contains(PosixFilePermission.OTHERS_READ);
    assertThat(PermissionCheck.checkFiles(directory, List.of(WORKER)).level())
        .isEqualTo(Finding.Level.OK);

    Files.createFile(HostBundles.getUnitFile(directory, WORKER));
    Finding finding = PermissionCheck.checkFiles(directory, List.of(WORKER));

    assertThat(finding.level()).isEqualTo(Finding.Level.ERROR);
    assertThat(finding.detail()).contains("chown -R bumpless");
  }

  @Test
  void loopbackIsAnErrorOnlyWithPeersOnOtherMachines() throws IOException {
    assertThat(NodeChecks.checkAddress(WORKER, false).level()).isEqualTo(Finding.Level.OK);
    assertThat(NodeChecks.checkAddress(WORKER, true).level()).isEqualTo(Finding.Level.ERROR);
  }

  @Test
  void refusesTheCredentialOfAnotherCluster(@TempDir Path path) throws IOException {
    ClusterDirectory site = new ClusterDirectory(path.resolve("site"));
    ClusterDirectory host = new ClusterDirectory(path.resolve("host"));
    site.createCluster(new Cluster(List.of(WORKER), List.of()));
    host.createCluster(new Cluster(List.of(WORKER), List.of()));
    Files.move(host.getAuthorityDirectory(), path.resolve("previous-authority"));
    assertThat(NodeChecks.checkCertificate(host, WORKER).level()).isEqualTo(Finding.Level.OK);

    site.readCluster().writeFile(host.getClusterFile());

    assertThat(NodeChecks.checkCertificate(host, WORKER).level()).isEqualTo(Finding.Level.ERROR);
  }

  @Test
  void refusesAForeignCredentialOnAHostOfAnEarlierRelease(@TempDir Path path) throws IOException {
    ClusterDirectory host = new ClusterDirectory(path.resolve("host"));
    host.createCluster(new Cluster(List.of(WORKER), List.of()));
    Files.move(host.getAuthorityDirectory(), path.resolve("previous-authority"));

    new Cluster(List.of(WORKER), List.of()).writeFile(host.getClusterFile());

    assertThat(NodeChecks.checkCertificate(host, WORKER).level()).isNotEqualTo(Finding.Level.OK);
  }

  @Test
  void credentialsOfOneHostDoNotConfirmEachOther(@TempDir Path path) throws IOException {
    try (Socket closedPort = new Socket()) {
      // A bound socket that does not listen reserves a port that refuses connections.
      closedPort.bind(null);
      int port = closedPort.getLocalPort();
      Member worker = new Member("worker-0", NodeRole.WORKER, "north", 0, "127.0.0.1", port, 0, 0);
      Member local = new Member("worker-1", NodeRole.WORKER, "north", 0, "127.0.0.1", port, 0, 0);
      Member remote = new Member("worker-2", NodeRole.WORKER, "south", 0, "127.0.0.2", port, 0, 0);
      ClusterDirectory host = new ClusterDirectory(path.resolve("host"));
      host.createCluster(new Cluster(List.of(worker, local), List.of()));
      Files.move(host.getAuthorityDirectory(), path.resolve("previous-authority"));
      new Cluster(List.of(worker, local), List.of()).writeFile(host.getClusterFile());
      assertThat(NodeChecks.checkCertificate(host, worker).level()).isEqualTo(Finding.Level.OK);

      new Cluster(List.of(worker, local, remote), List.of()).writeFile(host.getClusterFile());

      Finding finding = NodeChecks.checkCertificate(host, worker);
      assertThat(finding.level()).isEqualTo(Finding.Level.WARNING);
      assertThat(finding.detail()).contains("unconfirmed");
    }
  }

  @Test
  void comparesTheAuthorityWithThatOfRunningPeersOnAHostOfAnEarlierRelease(@TempDir Path path)
      throws IOException {
    ClusterSize size = new ClusterSize(1, 1, 1);
    ClusterDirectory site = InProcessCluster.createDirectory(path.resolve("site"), size);
    ClusterDirectory foreign = InProcessCluster.createDirectory(path.resolve("foreign"), size);
    ClusterDirectory host = new ClusterDirectory(path.resolve("host"));
    Path credential = host.getCredentialDirectory("worker-0");
    Files.createDirectories(credential.getParent());
    new Cluster(site.readCluster().members(), List.of()).writeFile(host.getClusterFile());
    Member worker = host.readCluster().getMember("worker-0");
    try (Node _ = Node.start(site, "gateway-0", site.getDataDirectory("gateway-0"))) {
      Files.move(site.getCredentialDirectory("worker-0"), credential);
      assertThat(NodeChecks.checkCertificate(host, worker).level()).isEqualTo(Finding.Level.OK);

      Files.move(credential, path.resolve("own-credential"));
      Files.move(foreign.getCredentialDirectory("worker-0"), credential);

      Finding finding = NodeChecks.checkCertificate(host, worker);
      assertThat(finding.level()).isEqualTo(Finding.Level.ERROR);
      assertThat(finding.detail()).contains("1 of 1 other nodes have another authority");
    }
  }
}
