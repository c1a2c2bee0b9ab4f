package io.bumpless.cli.operator;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.cli.deployment.InventoryReader;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.manager.planning.OfflinePlanner;
import io.bumpless.model.Topology;
import io.bumpless.model.file.NetworkFile;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.PlanReport;
import io.bumpless.rig.scenario.ComponentTypeChecker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bumpless plan}. */
@Command(name = "plan", description = "Show what applying a network file would do.")
public final class PlanCommand extends OperatorCommand {
  @Mixin private NetworkOptions files;

  @Option(
      names = "--inventory",
      paramLabel = "FILE",
      description = "Place and analyze the network on these machines, without a cluster.")
  private @Nullable Path inventoryPath;

  @Override
  public Integer call() throws IOException {
    if (inventoryPath == null) {
      return super.call();
    }
    if (files.hasBase()) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "--base and --inventory are mutually exclusive");
    }
    Topology topology = InventoryReader.readInventory(inventoryPath).getTopology();
    Path networkPath = files.getNetworkPath();
    NetworkFile file = NetworkFile.read(networkPath);
    PlanReport plan =
        OfflinePlanner.planNetwork(
            topology, file.network(), ComponentTypeChecker.readProfiles(networkPath, file));
    return printPlan(
        new ChangePreview(plan, NetworkDiff.compute(file.network(), file.network()), List.of()));
  }

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    ChangePreview preview =
        client.previewChange(
            files.uploadRequest(
                client, network -> new ChangeRequest("", network, null, false, "")));
    return printPlan(preview);
  }

  private int printPlan(ChangePreview preview) throws IOException {
    PlanReport plan = preview.plan();
    output.printResult(
        new ResultWithEdits(plan, EditText.listEdits(preview)),
        () ->
            EditText.describePreview(preview)
                + describePlan(plan, Set.of())
                + ScheduleText.describeSchedule(plan, preview.diff().newTiming()));
    return plan.refusals().isEmpty() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  /**
   * {@code replacedNames} are the components whose state an import replaces; the plan omits them.
   */
  static String describePlan(PlanReport plan, Set<String> replacedNames) {
    if (!plan.refusals().isEmpty()) {
      return formatLines("refused: ", plan.refusals());
    }
    long deletedBytes = plan.deletedState().values().stream().mapToLong(Long::longValue).sum();
    List<String> deletions = new ArrayList<>();
    if (deletedBytes > 0 || replacedNames.isEmpty()) {
      deletions.add(Text.formatBytes(deletedBytes));
    }
    if (!replacedNames.isEmpty()) {
      deletions.add("all state of " + Text.formatNames(replacedNames));
    }
    String margins =
        "%s before, %s during, %s after"
            .formatted(
                plan.baseEpoch() == 0 ? "no network" : Text.formatDuration(plan.marginBeforeUs()),
                Text.formatDuration(plan.marginDuringUs()),
                Text.formatDuration(plan.marginAfterUs()));
    return Text.formatTable(
            List.of(
                List.of("base epoch", plan.baseEpoch()),
                List.of("added", Text.formatNames(plan.addedComponents())),
                List.of("changed", Text.formatNames(plan.changedComponents())),
                List.of("moved", Text.formatNames(plan.movedComponents())),
                List.of("removed", Text.formatNames(plan.removedComponents())),
                List.of("affected substations", Text.formatNames(plan.affectedSubstations())),
                List.of("state to move", Text.formatBytes(plan.movedStateBytes())),
                List.of("state to migrate", Text.formatBytes(plan.migratedStateBytes())),
                List.of("state to delete", String.join(" and ", deletions)),
                List.of("deadline margin", margins),
                List.of("expected duration", Text.formatDuration(plan.expectedDurationUs())),
                List.of("recovery time", Text.formatDuration(plan.expectedRecoveryUs()))))
        + formatLines("warning: ", plan.warnings());
  }

  static String formatLines(String prefix, List<String> lines) {
    return lines.stream()
        .map(line -> prefix + Text.escapeControls(line) + "\n")
        .collect(Collectors.joining());
  }
}
