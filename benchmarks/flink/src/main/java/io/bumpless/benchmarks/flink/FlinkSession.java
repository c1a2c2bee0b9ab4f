package io.bumpless.benchmarks.flink;

import io.bumpless.benchmarks.comparison.CycleLog;
import io.bumpless.benchmarks.comparison.Load;
import io.bumpless.benchmarks.comparison.Strategy;
import io.bumpless.engine.memory.FreedMemory;
import io.bumpless.model.Network;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.CoreOptions;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.SavepointRestoreSettings;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.FileUtils;

/**
 * A MiniCluster that stays up across jobs. journal/comparisons.md has the effect of each setting.
 */
final class FlinkSession implements Strategy.RunningNetwork {
  private static final Duration JOB_START_TIMEOUT = Duration.ofMinutes(2);

  /** A system property {@code flink.KEY} overrides the Flink option {@code KEY}. */
  private static final String PROPERTY_PREFIX = "flink.";

  private static final Map<String, String> OPTIONS =
      Map.of(
          "parallelism.default", "1",
          "execution.buffer-timeout.interval", "0 ms",
          "pipeline.object-reuse", "true",
          "slotmanager.requirement-check.delay", "0 ms",
          "slot.request.max-interval", "0 ms",
          "execution.checkpointing.write-buffer-size", "65536",
          "restart-strategy.type", "none",
          "rest.bind-address", "127.0.0.1",
          "rest.bind-port", "0");

  private record Job(UUID contextId, JobGraph graph) {}

  private final Load load;
  private final CycleLog log;
  private final Path savepointDirectory = Files.createTempDirectory("savepoints");
  private final Configuration configuration = createConfiguration(savepointDirectory);
  private final MiniCluster cluster;
  private Job runningJob;

  FlinkSession(Load load, CycleLog log) throws Exception {
    this.load = load;
    this.log = log;
    // With twice the slots, a new job need not wait for the old one to release its own.
    cluster =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumSlotsPerTaskManager(2 * configuration.get(CoreOptions.DEFAULT_PARALLELISM))
                .build());
    cluster.start();
    runningJob = createJob(load.getInitialNetwork());
    startJob(runningJob);
  }

  @Override
  public Callable<Strategy.Activation> prepareChange(Network target) throws IOException {
    FileUtils.cleanDirectory(savepointDirectory.toFile());
    FreedMemory.release(Long.MAX_VALUE);
    Job successor = createJob(target);
    return () -> {
      String savepoint =
          cluster
              .stopWithSavepoint(
                  runningJob.graph.getJobID(),
                  savepointDirectory.toUri().toString(),
                  /* terminate= */ false,
                  SavepointFormatType.NATIVE)
              .get();
      JobContext.removeContext(runningJob.contextId);
      successor.graph.setSavepointRestoreSettings(SavepointRestoreSettings.forPath(savepoint));
      runningJob = successor;
      return new Strategy.Activation(startJob(successor), target.components().size());
    };
  }

  @Override
  public void close() throws Exception {
    cluster.cancelJob(runningJob.graph.getJobID()).get();
    cluster.requestJobResult(runningJob.graph.getJobID()).get();
    cluster.close();
    JobContext.removeContext(runningJob.contextId);
    FileUtils.deleteDirectory(savepointDirectory.toFile());
  }

  /** Returns the first tick of {@code job}, once every region has delivered it. */
  private long startJob(Job job) throws Exception {
    JobContext context = JobContext.getContext(job.contextId);
    cluster.submitJob(job.graph).get();
    if (!context.firstCommands().await(JOB_START_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw new TimeoutException("the Flink job delivered no tick within " + JOB_START_TIMEOUT);
    }
    return context.firstTick().get();
  }

  @SuppressWarnings("deprecation") // Only a SourceFunction has the checkpoint lock.
  private Job createJob(Network network) {
    UUID contextId = JobContext.registerContext(load, log, network);
    StreamExecutionEnvironment environment = new StreamExecutionEnvironment(configuration);
    environment
        .addSource(new TickSource(contextId))
        .uid("source")
        .keyBy(batch -> batch.f0, Types.INT)
        .transform("regions", Types.VOID, new RegionOperator(contextId))
        .uid("regions");
    return new Job(contextId, environment.getStreamGraph().getJobGraph());
  }

  private static Configuration createConfiguration(Path checkpointDirectory) {
    Configuration configuration = Configuration.fromMap(OPTIONS);
    // Without a directory, raw state goes to the job manager's memory, which refuses over 5 MiB.
    configuration.setString("execution.checkpointing.dir", checkpointDirectory.toUri().toString());
    for (String name : System.getProperties().stringPropertyNames()) {
      if (name.startsWith(PROPERTY_PREFIX)) {
        configuration.setString(name.substring(PROPERTY_PREFIX.length()), System.getProperty(name));
      }
    }
    return configuration;
  }
}
