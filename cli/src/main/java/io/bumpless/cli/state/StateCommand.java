package io.bumpless.cli.state;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.StateImport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless state}. */
@Command(
    name = "state",
    description = "Export and import the state of components.",
    subcommands = {
      StateExportCommand.class,
      StateImportCommand.class,
      StateCommand.ListCommand.class,
      StateCommand.DeleteCommand.class
    })
public final class StateCommand {
  @Command(name = "list", description = "List the imported states.")
  static final class ListCommand extends OperatorCommand {
    /**
     * {@code copyCount} is null if the import was just deleted, or the managers are of an earlier
     * release.
     */
    record Row(
        long id,
        long sizeBytes,
        long crc32c,
        List<StateImport.Part> parts,
        @Nullable Integer copyCount) {}

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
      List<Row> imports = new ArrayList<>();
      List<List<Object>> rows = new ArrayList<>();
      rows.add(List.of("ID", "SIZE", "COPIES"));
      for (StateImport stored : client.getStateClient().listImports()) {
        Integer copyCount = countCopies(client, stored.id());
        imports.add(
            new Row(stored.id(), stored.sizeBytes(), stored.crc32c(), stored.parts(), copyCount));
        rows.add(
            List.of(
                stored.id(),
                Text.formatBytes(stored.sizeBytes()),
                Objects.toString(copyCount, "-")));
      }
      output.printResult(imports, () -> Text.formatTable(rows));
      return ExitCode.SUCCESS;
    }

    private static @Nullable Integer countCopies(OperatorClient client, long id)
        throws IOException {
      try {
        return client.getStateClient().countImportCopies(id).copyCount();
      } catch (ApiException e) {
        if (e.getCode() != ApiException.Code.NOT_FOUND) {
          throw e;
        }
        return null;
      }
    }
  }

  @Command(name = "delete", description = "Delete an imported state. No component is affected.")
  static final class DeleteCommand extends OperatorCommand {
    @Parameters(paramLabel = "ID", description = "The id that `state import` printed.")
    private long id;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
      StateImport deleted =
          client.getStateClient().listImports().stream()
              .filter(stored -> stored.id() == id)
              .findFirst()
              .orElseThrow(
                  () ->
                      new CommandException(
                          ExitCode.INVALID_INPUT, "there is no imported state " + id));
      client.getStateClient().deleteImport(id);
      output.printResult(deleted, () -> "deleted imported state " + id);
      return ExitCode.SUCCESS;
    }
  }
}
