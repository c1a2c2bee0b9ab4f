package io.bumpless.cli.operator;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.cli.Text;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.RolloutStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless rollout}. */
@Command(
    name = "rollout",
    description = "Apply a change in waves of areas, and stop at the first defect.",
    subcommands = {
      RolloutStartCommand.class,
      RolloutCommand.Status.class,
      RolloutCommand.Pause.class,
      RolloutCommand.Resume.class,
      RolloutCommand.Cancel.class
    })
public final class RolloutCommand {

  @Command(name = "status", description = "List the rollouts, or the waves of one.")
  static final class Status extends OperatorCommand {
    @Parameters(paramLabel = "ID", arity = "0..1", description = "Show this rollout's waves.")
    private @Nullable String id;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
      if (id == null) {
        List<RolloutStatus> rollouts = client.listRollouts();
        output.printResult(rollouts, () -> describeRollouts(rollouts));
      } else {
        printRollout(client.getRollout(id), output);
      }
      return ExitCode.SUCCESS;
    }
  }

  /** A command that changes the state of one rollout. */
  abstract static class Action extends OperatorCommand {
    @Parameters(paramLabel = "ID", description = "An unfinished rollout.")
    private String rolloutId;

    abstract RolloutStatus sendRequest(OperatorClient client, String id) throws IOException;

    @Override
    protected int runCommand(OperatorClient client) throws IOException {
      printRollout(sendRequest(client, rolloutId), output);
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "pause", description = "Start no further wave until `rollout resume`.")
  static final class Pause extends Action {
    @Override
    RolloutStatus sendRequest(OperatorClient client, String id) throws IOException {
      return client.pauseRollout(id);
    }
  }

  @Command(name = "resume", description = "Continue a paused rollout.")
  static final class Resume extends Action {
    @Override
    RolloutStatus sendRequest(OperatorClient client, String id) throws IOException {
      return client.resumeRollout(id);
    }
  }

  @Command(name = "cancel", description = "End a rollout. Its committed waves stay applied.")
  static final class Cancel extends Action {
    @Override
    RolloutStatus sendRequest(OperatorClient client, String id) throws IOException {
      return client.cancelRollout(id);
    }
  }

  static void printRollout(RolloutStatus rollout, OutputOptions output) throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("CHANGE", "STATE", "REGIONS"));
    for (RolloutStatus.Wave wave : rollout.waves()) {
      rows.add(List.of(wave.changeId(), formatState(wave), Text.formatNames(wave.regions())));
    }
    String summary =
        "rollout "
            + rollout.id()
            + " "
            + Text.formatEnum(rollout.state())
            + (rollout.reason().isEmpty() ? "" : ": " + rollout.reason());
    output.printResult(rollout, () -> Text.formatTable(rows) + Text.escapeControls(summary));
  }

  static String formatState(RolloutStatus.Wave wave) {
    if (wave.state() == null) {
      return "not started";
    }
    return wave.isReverted() ? "reverted" : Text.formatEnum(wave.state());
  }

  private static String describeRollouts(List<RolloutStatus> rollouts) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("ROLLOUT", "STATE", "WAVE", "SUBMITTED", "BY", "COMMENT", "REASON"));
    for (RolloutStatus rollout : rollouts) {
      long startedCount = rollout.waves().stream().filter(wave -> wave.state() != null).count();
      rows.add(
          List.of(
              rollout.id(),
              Text.formatEnum(rollout.state()),
              startedCount + " of " + rollout.waves().size(),
              Text.formatTime(rollout.submittedUs()),
              rollout.submittedBy(),
              rollout.comment(),
              rollout.reason()));
    }
    return Text.formatTable(rows);
  }
}
