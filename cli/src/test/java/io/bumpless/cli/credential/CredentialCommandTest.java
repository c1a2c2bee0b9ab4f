package io.bumpless.cli.credential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.cli.CommandResult;
import io.bumpless.model.NodeRole;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialCommandTest {
  private ClusterDirectory directory;

  @BeforeEach
  void createCluster(@TempDir Path path) throws IOException {
    directory = new ClusterDirectory(path);
    directory.createCluster(
        new Cluster(
            List.of(new Member("manager-0", NodeRole.MANAGER, "zone", 0, "127.0.0.1", 1, 2, 3)),
            List.of()));
  }

  @Test
  void rotatesThenRevokesOnlyReplacedCertificate() throws Exception {
    Credential previous = directory.readCredential("manager-0");

    runCommand("rotate", "manager-0").assertExitCode(0);
    runCommand("revoke", "manager-0", "--keep-current").assertExitCode(0);

    Credential current = directory.readCredential("manager-0");
    current.verifyCertificate(current.certificate());
    assertThatThrownBy(() -> current.verifyCertificate(previous.certificate()))
        .hasMessageContaining("revoked");
    assertThat(current.certificate().getSubjectAlternativeNames())
        .containsExactly(List.of(2, "manager-0"), List.of(7, "127.0.0.1"));
    assertThat(runCommand("list").stdout()).containsOnlyOnce("revoked");
  }

  @Test
  void issuesNameAgainOnlyAfterRevocation() {
    runCommand("issue", "viewer", "console").assertExitCode(0);
    assertThat(runCommand("issue", "operator", "console").assertExitCode(2).stderr())
        .contains("already has a certificate");

    runCommand("revoke", "console", "--json").assertExitCode(0);

    runCommand("issue", "operator", "console").assertExitCode(0);
    assertThat(runCommand("list", "--json").stdout()).contains("\"kind\":\"operator\"");
  }

  @Test
  void refusesInvalidArguments() {
    assertThat(runCommand("rotate", "unknown").assertExitCode(2).stderr())
        .contains("no unrevoked certificate");
    assertThat(runCommand("issue", "viewer", "../x").assertExitCode(2).stderr())
        .contains("not a file name");
    assertThat(runCommand("issue", "viewer", "").assertExitCode(2).stderr())
        .contains("not a file name");
    assertThat(runCommand("issue", "viewer", "x", "--days=0").assertExitCode(2).stderr())
        .contains("--days=0");
  }

  @Test
  void rotationAndRevocationUpdateTheHostDirectories() throws IOException {
    ClusterDirectory bundle =
        new ClusterDirectory(Files.createDirectories(directory.path().resolve("hosts/127.0.0.1")));

    runCommand("rotate", "manager-0").assertExitCode(0);
    runCommand("revoke", "manager-0", "--keep-current").assertExitCode(0);

    assertThat(bundle.getRevocationFile()).hasSameBinaryContentAs(directory.getRevocationFile());
    assertThat(bundle.readCredential("manager-0").certificate())
        .isEqualTo(directory.readCredential("manager-0").certificate());
    assertThat(
            Files.getPosixFilePermissions(
                bundle.getCredentialDirectory("manager-0").resolve("key.pem")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void repeatedRevocationCompletesAnInterruptedOne() throws IOException {
    runCommand("revoke", "administrator").assertExitCode(0);
    Files.delete(directory.getRevocationFile());

    runCommand("revoke", "administrator").assertExitCode(0);

    Credential revoked = directory.readCredential("administrator");
    assertThatThrownBy(() -> revoked.verifyCertificate(revoked.certificate()))
        .hasMessageContaining("revoked");
    runCommand("revoke", "administrator").assertExitCode(2);
  }

  @Test
  void syncsEveryDirectoryThatItChanges(@TempDir Path recordingDirectory) throws IOException {
    Path recordingFile = recordingDirectory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      runCommand("issue", "viewer", "console").assertExitCode(0);
      runCommand("revoke", "console").assertExitCode(0);
      directory.readCluster().writeFile(directory.getClusterFile());
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .extracting(event -> Path.of(event.getString("path")))
        .contains(
            directory.path(),
            directory.getAuthorityDirectory(),
            directory.getCredentialDirectory("console"),
            directory.getRevocationFile().getParent());
  }

  @Test
  void anyCommandUpdatesTheHostDirectoriesOfAnEarlierRelease() throws IOException {
    new Cluster(directory.readCluster().members(), List.of()).writeFile(directory.getClusterFile());
    ClusterDirectory bundle = new ClusterDirectory(directory.path().resolve("hosts/127.0.0.1"));
    Files.createDirectories(bundle.getCredentialDirectory("manager-0"));
    directory.revokeCertificate(
        directory.readCredential("administrator").certificate().getSerialNumber());

    CommandResult.runCommand("status", "--timeout=1", "--cluster=" + directory.path());

    assertThat(bundle.getRevocationFile()).hasSameBinaryContentAs(directory.getRevocationFile());
    assertThat(bundle.readCredential("manager-0").certificate())
        .isEqualTo(directory.readCredential("manager-0").certificate());
  }

  @Test
  void commandOfARevokedUserIsNotPermitted() {
    runCommand("revoke", "administrator").assertExitCode(0);

    CommandResult result =
        CommandResult.runCommand("status", "--timeout=1", "--cluster=" + directory.path());

    assertThat(result.assertExitCode(1).stderr()).contains("is revoked");
  }

  private CommandResult runCommand(String... arguments) {
    List<String> words = new ArrayList<>(List.of(arguments));
    words.addFirst("credential");
    words.add("--cluster=" + directory.path());
    return CommandResult.runCommand(words.toArray());
  }
}
