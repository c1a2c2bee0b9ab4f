package io.bumpless.cli.backup;

import static java.util.Objects.requireNonNull;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.operator.StateClient;
import io.bumpless.protocol.api.NetworkCut;
import io.bumpless.protocol.api.Safeguard;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless backup}. The directory gets its name only once it is complete and durable. */
@Command(
    name = "backup",
    description = "Save the running network, its JARs, its state and the audit record.")
public final class BackupCommand extends OperatorCommand {
  record Summary(
      long epoch, int componentCount, long stateBytes, SortedMap<String, Long> ticksByRegion) {}

  @Parameters(paramLabel = "DIRECTORY", description = "The directory to create.")
  private Path target;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      defaultValue = "900",
      description = "How long to wait for a checkpoint of every region. Default: ${DEFAULT-VALUE}.")
  private int waitSeconds;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    BackupDirectory partial = createPartialDirectory();
    try {
      BackupManifest manifest = writeBackup(client, partial);
      partial.publishAs(target);
      BackupManifest.describeFailures(manifest.listFailedComponents(null))
          .ifPresent(output::printProgress);
      long oldestTick = Collections.min(manifest.ticksByRegion().values());
      output.printResult(
          new Summary(
              manifest.epoch(),
              manifest.states().size(),
              manifest.sumStateBytes(),
              manifest.ticksByRegion()),
          () ->
              "saved epoch %d to %s: %d components with %s of state, the oldest from %s"
                  .formatted(
                      manifest.epoch(),
                      target,
                      manifest.states().size(),
                      Text.formatBytes(manifest.sumStateBytes()),
                      Instant.ofEpochSecond(oldestTick / manifest.network().timing().rateHz())));
      return ExitCode.SUCCESS;
    } finally {
      partial.deleteIfExists();
    }
  }

  private BackupManifest writeBackup(OperatorClient client, BackupDirectory directory)
      throws IOException {
    StateClient states = client.getStateClient();
    try (RandomAccessFile file = new RandomAccessFile(directory.getStatesFile().toFile(), "rw")) {
      CutDownload download =
          new CutDownload(
              SnapshotSource.of(states),
              file,
              output::printProgress,
              Duration.ofSeconds(waitSeconds));
      NetworkCut cut;
      List<Safeguard> safeguards;
      byte[] auditRecord;
      do {
        cut = download.copyRegions();
        safeguards = client.getAdministration().safeguards();
        auditRecord = states.downloadAuditRecord();
      } while (download.restartIfChanged());
      for (String sha256 : BackupDirectory.listJarSha256s(cut.network())) {
        Files.write(directory.getJarFile(sha256), client.downloadArtifact(sha256));
      }
      directory.writeManifest(
          new BackupManifest(
              BackupManifest.FORMAT_VERSION,
              cut.epoch(),
              download.getTicksByRegion(),
              cut.network(),
              download.getParts(),
              directory.computeStatesCrc32c(),
              safeguards,
              auditRecord,
              download.getFailedComponents()));
    }
    return directory.verifyFiles();
  }

  private BackupDirectory createPartialDirectory() throws IOException {
    if (Files.exists(target)) {
      throw new CommandException(ExitCode.INVALID_INPUT, target + " exists; name a new directory");
    }
    Path parent = requireNonNull(target.toAbsolutePath().getParent());
    if (!Files.isDirectory(parent) || !Files.isWritable(parent)) {
      throw new CommandException(ExitCode.INVALID_INPUT, parent + " is not a writable directory");
    }
    return new BackupDirectory(
        Files.createTempDirectory(parent, target.getFileName() + ".partial-"));
  }
}
