package io.bumpless.cli.backup;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.ChangeProgress;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.cli.state.CopyProgress;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.operator.StateClient;
import io.bumpless.manager.state.VersionedCodec;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.StateImport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code bumpless restore}. It verifies the whole backup before it sends any of it, and can be
 * repeated after a failure or an interruption.
 */
@Command(name = "restore", description = "Start a new cluster's network from a backup.")
public final class RestoreCommand extends OperatorCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "A directory that `backup` wrote.")
  private Path source;

  @Option(
      names = "--allow-unproven",
      description = "Restore even if the deadlines cannot be proven on these machines.")
  private boolean allowsUnproven;

  @Option(
      names = "--still-failed",
      paramLabel = "NAME",
      split = ",",
      description = "The components that stay failed, if a backup of 3c718a5 does not tell.")
  private @Nullable List<String> stillFailedNames;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    BackupDirectory directory = new BackupDirectory(source);
    BackupManifest manifest = directory.verifyFiles();
    StateClient states = client.getStateClient();
    BackupManifest.describeFailures(manifest.listFailedComponents(stillFailedNames))
        .ifPresent(output::printProgress);
    String comment =
        "restored from a backup of epoch %d with manifest SHA-256 %s"
            .formatted(manifest.epoch(), directory.computeManifestSha256());
    OptionalLong interruptedId = findInterruptedRestore(client, manifest, comment);
    long importId =
        interruptedId.isPresent()
            ? interruptedId.getAsLong()
            : submitRestore(client, directory, manifest, comment);
    int exitCode = ChangeProgress.followChange(client, getChangeId(importId), output);
    states.deleteImport(importId);
    return exitCode;
  }

  /**
   * Returns the import of an earlier command whose change is in progress, or is the last applied
   * one.
   *
   * @param comment identifies the backup; different backups can have equal states
   */
  private static OptionalLong findInterruptedRestore(
      OperatorClient client, BackupManifest manifest, String comment) throws IOException {
    for (long importId : listImportIds(client.getStateClient(), manifest)) {
      try {
        ChangeStatus change = client.getChange(getChangeId(importId));
        if (!change.state().isFinal()
            || (change.state() == ChangeState.APPLIED
                && change.epoch() == client.getStateClient().describeCut().epoch())) {
          if (!change.comment().equals(comment)) {
            throw new CommandException(
                ExitCode.FAILURE,
                "change " + change.id() + " restores another backup; restore onto a new cluster");
          }
          return OptionalLong.of(importId);
        }
      } catch (ApiException e) {
        if (e.getCode() != ApiException.Code.NOT_FOUND) {
          throw e;
        }
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the id of the import. */
  private long submitRestore(
      OperatorClient client, BackupDirectory directory, BackupManifest manifest, String comment)
      throws IOException {
    StateClient states = client.getStateClient();
    if (states.describeCut().epoch() != 0) {
      throw new CommandException(
          ExitCode.FAILURE, "this cluster already has a network; restore onto a new cluster");
    }
    uploadAuditRecord(states, manifest);
    for (String sha256 : BackupDirectory.listJarSha256s(manifest.network())) {
      client.uploadArtifact(sha256, Files.readAllBytes(directory.getJarFile(sha256)));
    }
    long importId = uploadStates(states, directory, manifest);
    states.startRestore(
        new RestoreRequest(
            getChangeId(importId),
            manifest.safeguards(),
            manifest.listFailedComponents(stillFailedNames)));
    client.submitChange(createRequest(manifest, importId, comment));
    return importId;
  }

  private static void uploadAuditRecord(StateClient states, BackupManifest manifest)
      throws IOException {
    List<byte[]> parts = VersionedCodec.AUDIT_RECORD.decode(manifest.auditRecord()).encodeParts();
    for (int index = 0; index < parts.size(); index++) {
      try {
        states.restoreAuditRecord(parts.get(index));
      } catch (ApiException e) {
        // An earlier command may have stored later parts. The last one needs all the others.
        if (e.getCode() != ApiException.Code.CONFLICT || index == parts.size() - 1) {
          throw e;
        }
      }
    }
  }

  /** A command deletes its import last, so each of these belongs to an interrupted one. */
  private static List<Long> listImportIds(StateClient states, BackupManifest manifest)
      throws IOException {
    return states.listImports().stream()
        .filter(
            stored ->
                stored.crc32c() == manifest.statesCrc32c()
                    && stored.parts().equals(manifest.listImportParts()))
        .map(StateImport::id)
        .toList();
  }

  private static String getChangeId(long importId) {
    return "restore-" + importId;
  }

  private long uploadStates(StateClient states, BackupDirectory directory, BackupManifest manifest)
      throws IOException {
    for (long importId : listImportIds(states, manifest)) {
      states.deleteImport(importId);
    }
    StateImport created =
        states.createImport(
            manifest.sumStateBytes(), manifest.statesCrc32c(), manifest.listImportParts());
    try (InputStream snapshots = Files.newInputStream(directory.getStatesFile())) {
      states.uploadImport(created, snapshots, new CopyProgress(output, created.sizeBytes()));
    }
    return created.id();
  }

  private ChangeRequest createRequest(BackupManifest manifest, long importId, String comment) {
    SortedMap<String, Long> importedStates = new TreeMap<>();
    manifest
        .network()
        .components()
        .forEach(component -> importedStates.put(component.name(), importId));
    return new ChangeRequest(
        getChangeId(importId),
        manifest.network(),
        0L,
        false,
        comment,
        importedStates,
        false,
        null,
        allowsUnproven,
        0);
  }
}
