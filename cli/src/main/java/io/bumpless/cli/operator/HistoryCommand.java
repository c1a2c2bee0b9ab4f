package io.bumpless.cli.operator;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.plan.FieldEdit;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless history}. */
@Command(
    name = "history",
    description = "List who changed what, when and why. With --json, export the audit record.")
public final class HistoryCommand extends OperatorCommand {
  @Parameters(paramLabel = "ID", arity = "0..1", description = "Show only this change, in full.")
  private @Nullable String id;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    if (id == null) {
      List<ChangeStatus> changes = client.listChanges(0);
      output.printResult(changes, () -> describeChanges(changes));
    } else {
      ChangeStatus change = client.getChange(id);
      List<FieldEdit> edits = client.listEdits(id);
      output.printResult(
          new ResultWithEdits(change, edits),
          () -> EditText.describeEdits(edits) + describeChange(change, edits));
    }
    return ExitCode.SUCCESS;
  }

  static String describeChanges(List<ChangeStatus> changes) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("CHANGE", "STATE", "EPOCH", "SUBMITTED", "BY", "COMMENT", "REASON"));
    for (ChangeStatus change : changes) {
      rows.add(
          List.of(
              change.id(),
              Text.formatEnum(change.state()),
              change.state() == ChangeState.APPLIED ? change.epoch() : "-",
              Text.formatTime(change.submittedUs()),
              formatSubmitter(change),
              change.comment(),
              change.reason()));
    }
    return Text.formatTable(rows);
  }

  private static String describeChange(ChangeStatus change, List<FieldEdit> edits) {
    boolean hasDetails =
        !change.substations().isEmpty()
            || (change.state() == ChangeState.APPLIED && !edits.isEmpty());
    return Text.formatTable(
            List.of(
                List.of("submitted", Text.formatTime(change.submittedUs())),
                List.of("submitted by", formatSubmitter(change)),
                List.of("decided by", change.decidedBy()),
                List.of("comment", change.comment()),
                List.of("reverts", change.revertedId()),
                List.of("reverted by", change.revertedBy()),
                List.of("rollout", change.rolloutId()),
                List.of(
                    "automatic revert",
                    change.autoRevertMs() == 0
                        ? "off"
                        : "for " + Text.formatDuration(1000 * change.autoRevertMs())),
                List.of("regions", Text.formatNames(change.regions())),
                List.of("artifacts", String.join(", ", change.artifactSha256s())),
                List.of(
                    "substations",
                    hasDetails ? Text.formatNames(change.substations()) : "not recorded")))
        + ChangeProgress.describeWarnings(change)
        + ChangeProgress.describeResult(change)
        + ShadowText.describeRuns(change.shadowRuns());
  }

  private static String formatSubmitter(ChangeStatus change) {
    return change.submittedBy().isEmpty() ? "(automatic)" : change.submittedBy();
  }
}
