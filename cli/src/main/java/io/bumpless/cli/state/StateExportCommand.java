package io.bumpless.cli.state;

import static java.util.Objects.requireNonNull;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.operator.StateClient;
import io.bumpless.engine.state.StateFile;
import io.bumpless.model.file.DurableFiles;
import io.bumpless.protocol.api.StateExport;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless state export}. The file gets its name only once it is complete and verified. */
@Command(name = "export", description = "Write the current state of a component to a file.")
final class StateExportCommand extends OperatorCommand {
  @Parameters(index = "0", paramLabel = "COMPONENT", description = "A running component.")
  private String component;

  @Parameters(index = "1", paramLabel = "FILE", description = "The state file to create.")
  private Path file;

  @Option(names = "--force", description = "Replace FILE if it exists.")
  private boolean isForced;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    Path partialFile = createPartialFile();
    try {
      StateClient states = client.getStateClient();
      output.printProgress("writing a snapshot of " + component + " on a worker");
      StateExport export = states.createExport(component);
      try (FileOutputStream target = new FileOutputStream(partialFile.toFile())) {
        target.write(
            new StateFile(export.tick(), export.sizeBytes(), export.crc32c()).encodeHeader());
        states.downloadExport(export, target, new CopyProgress(output, export.sizeBytes()));
      }
      publishFile(partialFile, file, isForced);
      states.deleteExport(export);
      output.printResult(
          export,
          () ->
              "wrote the state of %s after tick %d to %s (%s)"
                  .formatted(component, export.tick(), file, Text.formatBytes(export.sizeBytes())));
      return ExitCode.SUCCESS;
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private Path createPartialFile() throws IOException {
    if (Files.exists(file) && !(isForced && Files.isRegularFile(file))) {
      throw createExistsError(file);
    }
    Path directory = requireNonNull(file.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory) || !Files.isWritable(directory)) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, directory + " is not a writable directory");
    }
    Path partialFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
    partialFile.toFile().deleteOnExit();
    return partialFile;
  }

  /** Renames {@code partialFile}. Another command may have created {@code target} meanwhile. */
  static void publishFile(Path partialFile, Path target, boolean mayReplace) throws IOException {
    if (!mayReplace) {
      DurableFiles.syncPath(partialFile);
      try {
        Files.createLink(target, partialFile);
      } catch (FileSystemException _) {
        // Some file systems have no hard links, and so no atomic way to refuse an existing name.
        if (Files.exists(target, LinkOption.NOFOLLOW_LINKS)) {
          throw createExistsError(target);
        }
      }
    }
    DurableFiles.renameTree(partialFile, target);
  }

  private static CommandException createExistsError(Path target) {
    return new CommandException(
        ExitCode.INVALID_INPUT, target + " exists; --force replaces a regular file");
  }
}
