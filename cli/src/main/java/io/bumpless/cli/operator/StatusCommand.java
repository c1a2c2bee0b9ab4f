package io.bumpless.cli.operator;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.StepRate;
import io.bumpless.model.Timing;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.ComponentStatus;
import io.bumpless.protocol.api.HistoryStatus;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.Safeguard;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bumpless status}. */
@Command(
    name = "status",
    description = "Show the problems, the nodes, the regions and the unfinished changes.")
public final class StatusCommand extends OperatorCommand {
  @Option(names = "--region", paramLabel = "NAME", description = "List this region's components.")
  private @Nullable String regionName;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    if (regionName != null) {
      List<ComponentStatus> components = client.listComponents(regionName);
      output.printResult(components, () -> describeComponents(components));
      return ExitCode.SUCCESS;
    }
    ClusterStatus status = client.getStatus();
    String pageUrl = readCluster().getMember(status.leader()).formatHttpUrl();
    String changes = output.isJson() ? "" : describeChanges(client, status.changes());
    output.printResult(
        status,
        () ->
            String.join(
                "\n",
                "epoch "
                    + status.epoch()
                    + ", leader "
                    + status.leader()
                    + ", status page "
                    + pageUrl
                    + (status.safeguards().contains(Safeguard.FREEZE)
                        ? "\nchanges are frozen\n"
                        : "\n"),
                describeProblems(status.problems()),
                describeNodes(status.nodes(), status.problems()),
                describeRegions(status.regions()) + describeAreas(status.regions()),
                LatencyText.describeLatency(status.latency()) + describeHistory(status),
                changes));
    return ExitCode.SUCCESS;
  }

  private static String describeProblems(List<Problem> problems) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("SEVERITY", "PROBLEM"));
    problems.forEach(
        problem -> rows.add(List.of(Text.formatEnum(problem.severity()), problem.formatSummary())));
    return problems.isEmpty() ? "no problems\n" : Text.formatTable(rows);
  }

  private static String describeNodes(List<ClusterStatus.Node> nodes, List<Problem> problems) {
    List<String> nonVoters =
        problems.stream()
            .filter(problem -> problem.kind() == Problem.Kind.GATEWAY_CANNOT_VOTE)
            .flatMap(problem -> problem.subjects().stream())
            .toList();
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "ROLE", "ZONE", "STATE", "REPLICAS", "CLOCK OFFSET"));
    long newestRevision =
        nodes.stream().mapToLong(ClusterStatus.Node::clusterRevision).max().orElse(0);
    for (ClusterStatus.Node node : nodes) {
      rows.add(
          List.of(
              node.name(),
              Text.formatEnum(node.role()),
              node.zone(),
              describeState(node, newestRevision)
                  + (nonVoters.contains(node.name()) ? ", cannot vote" : ""),
              node.replicaCount(),
              Text.formatDuration(node.clockOffsetUs())));
    }
    return Text.formatTable(rows);
  }

  private static String describeState(ClusterStatus.Node node, long newestRevision) {
    boolean isAnswering = node.clusterRevision() >= 0;
    return (node.isUp() ? "up" : isAnswering ? "joining" : "down")
        + (node.isDrained() ? ", drained" : "")
        + (isAnswering && node.clusterRevision() < newestRevision ? ", outdated cluster file" : "");
  }

  private static String describeRegions(List<ClusterStatus.Region> regions) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("REGION", "HEALTH", "SUBSTATIONS", "COMPONENTS", "MISSED CYCLES", "LATENCY"));
    for (ClusterStatus.Region region : regions) {
      rows.add(
          List.of(
              region.name(),
              Text.formatEnum(region.health()),
              region.substationCount(),
              region.componentCount(),
              region.isMissedCountKnown() ? region.missedCycleCount() : "-",
              region.latencyUs() == 0 ? "-" : Text.formatDuration(region.latencyUs())));
    }
    return Text.formatTable(rows);
  }

  /** Lists the areas that have a problem or have missed cycles lately, the worst first. */
  private static String describeAreas(List<ClusterStatus.Region> regions) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("AREA", "REGION", "HEALTH", "MISSED IN THE LAST MINUTE", "PROBLEMS"));
    for (ClusterStatus.Region region : regions) {
      region.areas().stream()
          .filter(area -> !area.problemKinds().isEmpty() || area.recentMissedCount() > 0)
          .sorted(
              Comparator.comparing(ClusterStatus.Area::health)
                  .thenComparingLong(ClusterStatus.Area::recentMissedCount)
                  .reversed())
          .forEach(
              area ->
                  rows.add(
                      List.of(
                          area.name(),
                          region.name(),
                          Text.formatEnum(area.health()),
                          area.recentMissedCount(),
                          area.problemKinds().stream()
                              .map(Text::formatEnum)
                              .collect(Collectors.joining(", ")))));
    }
    return rows.size() == 1 ? "" : "\n" + Text.formatTable(rows);
  }

  private static String describeHistory(ClusterStatus status) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("HISTORY", "COMMANDS SINCE", "INPUTS SINCE", "SIZE"));
    Timing timing = status.timing();
    for (ClusterStatus.Node node : status.nodes()) {
      HistoryStatus history = node.history();
      if (timing != null && history.firstResultTick() != 0) {
        rows.add(
            List.of(
                node.name(),
                Text.formatTime(timing.getStartUs(history.firstResultTick())),
                Text.formatTime(timing.getStartUs(history.firstInputTick())),
                Text.formatBytes(history.sizeBytes())));
      }
    }
    return rows.size() == 1 ? "" : Text.formatTable(rows);
  }

  private static String describeChanges(OperatorClient client, List<ChangeStatus> changes)
      throws IOException {
    List<String> lines = new ArrayList<>();
    for (ChangeStatus change : changes) {
      if (!change.state().isFinal()) {
        lines.add(ChangeProgress.sampleChange(client, change));
      }
    }
    return String.join("\n", lines);
  }

  private static String describeComponents(List<ComponentStatus> components) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "COMPONENT", "TYPE", "VERSION", "STATE", "READY", "NODES", "WCET", "STEPS", "METRICS"));
    for (ComponentStatus component : components) {
      ComponentStatus.Steps steps = component.steps();
      rows.add(
          List.of(
              component.name(),
              component.type(),
              component.version(),
              Text.formatBytes(component.stateBytes()),
              component.readyNodes().size() + "/" + component.nodes().size(),
              String.join(", ", component.nodes()),
              describeWcet(component),
              steps == null ? "-" : describeSteps(steps),
              steps == null || steps.metrics().isEmpty() ? "" : steps.metrics()));
    }
    return Text.formatTable(rows)
        + "\n"
        + describeProblems(
            components.stream().flatMap(component -> component.problems().stream()).toList());
  }

  private static String describeWcet(ComponentStatus component) {
    StepRate rate = component.rate();
    return component.wcetUs()
        + " us"
        + (rate.hasLongPeriod() ? " every " + rate.periodTicks() + " ticks" : "");
  }

  private static String describeSteps(ComponentStatus.Steps steps) {
    return "mean %d us, max %d us, %d overran, %d failed"
        .formatted(
            steps.meanNs() / 1000, steps.maxNs() / 1000, steps.overrunCount(), steps.failedCount());
  }
}
