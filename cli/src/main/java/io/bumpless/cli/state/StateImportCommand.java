package io.bumpless.cli.state;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.operator.StateClient;
import io.bumpless.engine.state.StateFile;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.StateImport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless state import}. It verifies the whole file before it sends any of it. */
@Command(name = "import", description = "Upload a state file, for `apply --state`.")
final class StateImportCommand extends OperatorCommand {
  @Parameters(paramLabel = "FILE", description = "A file that `state export` wrote.")
  private Path file;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    StateFile header = verifyFile();
    StateClient states = client.getStateClient();
    StateImport created = states.createImport(header.snapshotBytes(), header.snapshotCrc32c());
    try (InputStream source = Files.newInputStream(file)) {
      source.skipNBytes(StateFile.HEADER_BYTES);
      states.uploadImport(created, source, new CopyProgress(output, header.snapshotBytes()));
      states.waitForImportCopies(created);
    } catch (IOException | ApiException e) {
      deleteIncompleteImport(states, created.id());
      throw e;
    }
    output.printResult(
        created,
        () ->
            "imported state %1$d; start a component from it with `bumpless apply NETWORK --state COMPONENT=%1$d`"
                .formatted(created.id()));
    return ExitCode.SUCCESS;
  }

  private StateFile verifyFile() throws IOException {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new CommandException(ExitCode.INVALID_INPUT, file + " is not a readable file");
    }
    try (InputStream source = Files.newInputStream(file)) {
      return StateFile.verifyFile(source);
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.INVALID_INPUT, file + ": " + e.getMessage());
    }
  }

  private void deleteIncompleteImport(StateClient states, long id) {
    try {
      states.deleteImport(id);
    } catch (IOException | ApiException _) {
      output.printProgress("the incomplete upload remains; run `bumpless state delete " + id + "`");
    }
  }
}
