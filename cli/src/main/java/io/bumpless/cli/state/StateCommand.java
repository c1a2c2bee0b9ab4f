package io.bumpless.cli.state;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.StateImport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
    @Override
    protected int runCommand(OperatorClient client) throws IOException {
      List<StateImport> imports = client.getStateClient().listImports();
      List<List<Object>> rows = new ArrayList<>();
      rows.add(List.of("ID", "SIZE"));
      imports.forEach(
          stored -> rows.add(List.of(stored.id(), Text.formatBytes(stored.sizeBytes()))));
      output.printResult(imports, () -> Text.formatTable(rows));
      return ExitCode.SUCCESS;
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
