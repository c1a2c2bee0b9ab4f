package io.bumpless.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.manager.signal.SignalLog;
import io.bumpless.manager.state.AuditRecord;
import io.bumpless.manager.state.Change;
import io.bumpless.manager.state.LogEntry;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.protocol.Epoch;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.StateImport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A manifest of 3c718a5 has no list of failed components. */
class BackupManifestTest {
  private static final long LOSS_US = 100;

  @TempDir private Path root;

  @Test
  void takesALossAfterTheLastChangeFromTheAuditRecord() throws IOException {
    assertThat(readManifest(LOSS_US - 1).listFailedComponents(null)).containsExactly("b");
  }

  @Test
  void refusesToRunAComponentThatALaterChangeMayHaveReplaced() throws IOException {
    BackupManifest manifest = readManifest(LOSS_US + 1);

    assertThatThrownBy(() -> manifest.listFailedComponents(null))
        .hasMessageContaining("still failed: b.")
        .hasMessageContaining("--still-failed");
  }

  @Test
  void takesTheOperatorsAnswerForSuchAComponent() throws IOException {
    BackupManifest manifest = readManifest(LOSS_US + 1);

    assertThat(manifest.listFailedComponents(List.of("b"))).containsExactly("b");
    assertThat(manifest.listFailedComponents(List.of(""))).isEmpty();
    assertThatThrownBy(() -> manifest.listFailedComponents(List.of("c")))
        .hasMessageContaining("names c, of which the backup has no failure");
  }

  private BackupManifest readManifest(long lastChangeUs) throws IOException {
    var origin = new LogEntry.Origin("admin", lastChangeUs);
    var change =
        new Change(
            new Change.Submission(
                "edit-a",
                1,
                origin,
                "",
                "",
                Change.StateMode.KEEP,
                List.of(),
                "",
                "",
                0,
                0,
                List.of(),
                null,
                List.of(),
                List.of()),
            null,
            ChangeState.APPLIED,
            origin,
            new Change.Result(lastChangeUs, new Epoch(1, 1), "", null),
            List.of(),
            List.of());
    var loss =
        new Administration.Action(
            LOSS_US,
            "",
            "no worker has the state of b; every step fails until a change replaces, resets or removes the component",
            "");
    BackupDirectory directory = new BackupDirectory(root);
    Files.write(directory.getStatesFile(), new byte[3]);
    directory.writeManifest(
        new BackupManifest(
            BackupManifest.FORMAT_VERSION,
            1,
            new TreeMap<>(),
            CutDownloadTest.NETWORK,
            Stream.of("a", "b", "c").map(name -> new StateImport.Part(name, 1)).toList(),
            directory.computeStatesCrc32c(),
            List.of(),
            VersionedCodec.AUDIT_RECORD.encode(
                new AuditRecord(List.of(change), List.of(loss), SignalLog.Snapshot.EMPTY)),
            null));
    return directory.verifyFiles();
  }
}
