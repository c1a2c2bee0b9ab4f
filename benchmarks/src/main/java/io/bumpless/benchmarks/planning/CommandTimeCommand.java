package io.bumpless.benchmarks.planning;

import io.bumpless.benchmarks.harness.ClusterHarness;
import io.bumpless.benchmarks.scenario.Grid;
import io.bumpless.benchmarks.scenario.GridOptions;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times what an operator can ask of an idle cluster. */
@Command(name = "command-time", description = "Time each command and API call, without load.")
public final class CommandTimeCommand implements Callable<Integer> {
  private static final int CHANGED_COUNT = 50;
  private static final String WORKER = "worker-0";

  private final TimeSamples samples = new TimeSamples();

  @Mixin private ClusterHarness harness;
  @Mixin private GridOptions options;

  @Option(names = "--repeats", description = "Measurements of each operation.")
  private int repeatCount = 3;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Grid grid = new Grid(options);
    Path directory = harness.createDirectory("command-time");
    try (OperatedCluster cluster = new OperatedCluster(grid, directory)) {
      Path initial = cluster.writeNetwork();
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        measureCommand(cluster, "--help");
        measureCommand(cluster, "apply --help");
        measureCommand(cluster, "validate", initial);
      }
      samples.measureOperation("cluster start", () -> cluster.startNodes(options));
      samples.measureOperation(
          "apply, the first network", () -> cluster.runCommand("apply", initial));
      try (OperatorClient client = cluster.connectOperator()) {
        for (int repeat = 0; repeat < repeatCount; repeat++) {
          measureChangeCommands(grid, cluster);
          measureChangeCalls(grid, cluster, client);
          measureQueries(cluster, client);
          measureStateCommands(cluster, directory.resolve("exported.state"));
          measureAdministration(cluster, client, "user-" + repeat);
        }
      }
      measureCommand(cluster, "cluster stop");
    } finally {
      System.out.print(samples.createTable());
    }
    return 0;
  }

  private void measureChangeCommands(Grid grid, OperatedCluster cluster)
      throws IOException, InterruptedException {
    grid.upgradeComponents(CHANGED_COUNT);
    Path file = cluster.writeNetwork();
    String cancelledId = cluster.createChangeId();
    String revertedId = cluster.createChangeId();
    measureCommand(cluster, "plan", file);
    measureCommand(cluster, "apply --hold", file, "--id", cancelledId);
    measureCommand(cluster, "cancel", cancelledId);
    measureCommand(cluster, "apply --hold", file, "--id", revertedId);
    measureCommand(cluster, "commit", revertedId);
    measureCommand(cluster, "revert", revertedId);
    measureCommand(cluster, "apply", file);
  }

  private void measureChangeCalls(Grid grid, OperatedCluster cluster, OperatorClient client)
      throws IOException, InterruptedException {
    grid.upgradeComponents(CHANGED_COUNT);
    ChangeRequest reverted = cluster.createRequest(true);
    ChangeRequest cancelled = cluster.createRequest(true);
    RevertRequest revert = new RevertRequest(cluster.createChangeId(), reverted.id(), false, "");
    samples.measureOperation("POST /v1/plans", () -> client.planChange(reverted.network()));
    samples.measureOperation("POST /v1/changes", () -> client.submitChange(reverted));
    OperatedCluster.awaitChange(client, reverted.id(), _ -> {});
    client.submitChange(cancelled);
    samples.measureOperation(
        "POST /v1/changes/ID/cancel", () -> client.cancelChange(cancelled.id()));
    samples.measureOperation("GET /v1/changes/ID", () -> client.getChange(reverted.id()));
    samples.measureOperation(
        "POST /v1/changes/ID/commit", () -> client.commitChange(reverted.id()));
    OperatedCluster.awaitChange(client, reverted.id(), _ -> {});
    samples.measureOperation("POST /v1/reverts", () -> client.revertChange(revert));
    OperatedCluster.awaitChange(client, revert.id(), _ -> {});
  }

  private void measureQueries(OperatedCluster cluster, OperatorClient client)
      throws IOException, InterruptedException {
    String region = client.getStatus().regions().getFirst().name();
    samples.measureOperation("GET /v1/status", client::getStatus);
    samples.measureOperation(
        "GET /v1/regions/NAME/components", () -> client.listComponents(region));
    samples.measureOperation("GET /v1/changes", () -> client.listChanges(0));
    samples.measureOperation(
        "GET /v1/nodes/NAME/safe-to-stop", () -> client.checkSafeToStop(WORKER));
    samples.measureOperation("GET /v1/administration", client::getAdministration);
    measureCommand(cluster, "status");
    measureCommand(cluster, "status --region", region);
    measureCommand(cluster, "history");
    measureCommand(cluster, "explain", "sub-0", client.listChanges(0).getFirst().activationTick());
    measureCommand(cluster, "node safe-to-stop", WORKER);
  }

  private void measureStateCommands(OperatedCluster cluster, Path file)
      throws IOException, InterruptedException {
    measureCommand(cluster, "state export", "--force", Grid.LARGEST_COMPONENT, file);
    measureCommand(cluster, "state import", file);
    measureCommand(cluster, "state list");
  }

  private void measureAdministration(OperatedCluster cluster, OperatorClient client, String user)
      throws IOException, InterruptedException {
    samples.measureOperation("DELETE /v1/nodes/NAME/drain", () -> client.setDrained(WORKER, false));
    samples.measureOperation(
        "POST /v1/safeguards",
        () -> client.setSafeguard(new SafeguardRequest(Safeguard.FREEZE, false, "")));
    measureCommand(cluster, "node drain --undo", WORKER);
    measureCommand(cluster, "safeguard");
    measureCommand(cluster, "credential issue", "viewer", user);
    measureCommand(cluster, "credential rotate", user);
    measureCommand(cluster, "credential revoke", user);
    measureCommand(cluster, "credential list");
  }

  private void measureCommand(OperatedCluster cluster, String command, Object... arguments)
      throws IOException, InterruptedException {
    Object[] words =
        Stream.concat(Stream.of(command.split(" ", -1)), Stream.of(arguments)).toArray();
    samples.measureOperation(command, () -> cluster.runCommand(words));
  }
}
