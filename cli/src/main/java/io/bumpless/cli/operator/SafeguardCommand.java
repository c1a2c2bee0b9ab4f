package io.bumpless.cli.operator;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.Administration;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless safeguard}. */
@Command(
    name = "safeguard",
    description = "Enable or disable a rule for all changes, or show who did.")
public final class SafeguardCommand extends OperatorCommand {
  @Parameters(
      paramLabel = "NAME",
      arity = "0..1",
      description = "freeze, second_approver, auto_revert or no_relocation.")
  private @Nullable Safeguard safeguard;

  @Option(names = "--disable", description = "Disable NAME instead of enabling it.")
  private boolean isDisabled;

  @Option(
      names = {"-m", "--comment"},
      paramLabel = "TEXT",
      description = "Why, for the audit record.")
  private String comment = "";

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    if (safeguard == null && isDisabled) {
      throw new CommandException(ExitCode.INVALID_INPUT, "--disable requires NAME");
    }
    Administration administration =
        safeguard == null
            ? client.getAdministration()
            : client.setSafeguard(new SafeguardRequest(safeguard, !isDisabled, comment));
    output.printResult(administration, () -> describeAdministration(administration));
    return ExitCode.SUCCESS;
  }

  private static String describeAdministration(Administration administration) {
    List<List<Object>> states = new ArrayList<>();
    for (Safeguard each : Safeguard.values()) {
      boolean isEnabled = administration.safeguards().contains(each);
      states.add(List.of(Text.formatEnum(each), isEnabled ? "enabled" : "disabled"));
    }
    List<List<Object>> actions = new ArrayList<>();
    actions.add(List.of("TIME", "BY", "ACTION", "COMMENT"));
    for (Administration.Action action : administration.actions()) {
      String time = Text.formatTime(action.unixUs());
      actions.add(List.of(time, action.user(), action.description(), action.comment()));
    }
    return Text.formatTable(states)
        + "\n"
        + LatencyText.describeRelocations(administration.relocations().reversed())
        + Text.formatTable(actions);
  }
}
