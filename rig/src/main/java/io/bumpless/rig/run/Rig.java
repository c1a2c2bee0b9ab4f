package io.bumpless.rig.run;

import io.bumpless.client.operator.OperatorClient;
import io.bumpless.rig.cluster.AttachedCluster;
import io.bumpless.rig.cluster.ClusterAccess;
import io.bumpless.rig.cluster.LocalNode;
import io.bumpless.rig.cluster.TargetCluster;
import io.bumpless.rig.cluster.TestCluster;
import io.bumpless.rig.history.CycleRecorder;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.report.HtmlReport;
import io.bumpless.rig.scenario.Scenario;
import io.bumpless.rig.timing.TimingReport;
import io.bumpless.rig.timing.TraceDirectory;
import io.bumpless.rig.verify.Verdict;
import io.bumpless.rig.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs {@code scenario} as real clients of a real cluster, and verifies what they saw. */
public record Rig(Scenario scenario, HistoryDirectory output, Consumer<String> progress) {
  /** Records a history on a new local cluster, of which only the logs remain. */
  public void runOnLocalCluster(RunOptions options) throws IOException, InterruptedException {
    prepareOutput();
    progress.accept("starting " + scenario.cluster().getNames().size() + " nodes");
    try (TestCluster cluster = new TestCluster(output.path())) {
      recordUnlessRelayFails(cluster, options);
      for (LocalNode node : cluster.getLocalNodes().values()) {
        getTraces().importFiles(node.dataDirectory());
      }
    }
  }

  /** Records a history on a running cluster. The scenario must have no fault. */
  public void runOnAttachedCluster(ClusterAccess access, RunOptions options)
      throws IOException, InterruptedException {
    prepareOutput();
    recordHistory(new AttachedCluster(access), options);
  }

  /** Verifies the recorded history, and writes the verdict and the report next to it. */
  public Verdict verifyHistory() throws IOException {
    progress.accept("verifying the history");
    Verifier.Result result = Verifier.verifyHistory(scenario, output);
    output.writeVerdict(result.verdict());
    HtmlReport.writeReport(scenario.getTiming(), result, output.getReportFile());
    return result.verdict();
  }

  /** Writes where the time of the recorded run went, and returns it; empty without traces. */
  public String describeTiming() throws IOException {
    String text = TimingReport.describeRun(scenario, output, output.readHistory());
    if (!text.isEmpty()) {
      Files.writeString(output.getTimingFile(), text);
    }
    return text;
  }

  public TraceDirectory getTraces() {
    return new TraceDirectory(output.getTraceDirectory());
  }

  private void recordUnlessRelayFails(TestCluster cluster, RunOptions options)
      throws IOException, InterruptedException {
    CompletableFuture<Throwable> failure = cluster.getRelayFailure();
    CompletableFuture<?> interruption = failure.thenRun(Thread.currentThread()::interrupt);
    try {
      cluster.startNodes(scenario);
      recordHistory(cluster, options);
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!failure.isDone()) {
        throw e;
      }
    } finally {
      interruption.cancel(false);
    }
    if (failure.isDone()) {
      Thread.interrupted();
      throw new IOException(
          "the relay cannot create a socket: %s. Each delayed connection takes two file descriptors; raise the limit of `ulimit -Hn`, or use fewer nodes"
              .formatted(failure.join().getMessage()),
          failure.join());
    }
  }

  private void prepareOutput() throws IOException {
    output.prepare();
    getTraces().deleteFiles();
  }

  private void recordHistory(TargetCluster cluster, RunOptions options)
      throws IOException, InterruptedException {
    // The managers may be down for the whole load.
    Duration retryTimeout =
        ScenarioRun.RESULT_TIMEOUT.plusNanos(
            TimeUnit.MICROSECONDS.toNanos(scenario.warmupUs() + scenario.durationUs()));
    try (CycleRecorder recorder = new CycleRecorder(output);
        OperatorClient operator = cluster.getAccess().connectOperator(retryTimeout);
        SubstationClients substations =
            new SubstationClients(cluster.getAccess(), scenario.getTiming());
        BackgroundTasks tasks = new BackgroundTasks()) {
      substations.connectClients(scenario, options, recorder);
      var resources = new ScenarioRun.Resources(cluster, operator, substations, recorder, tasks);
      output.writeHistory(new ScenarioRun(scenario, options, resources, progress).recordHistory());
    }
  }
}
