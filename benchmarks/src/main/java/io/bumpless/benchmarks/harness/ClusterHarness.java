package io.bumpless.benchmarks.harness;

import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.verify.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/**
 * Runs scenarios for a benchmark command, which includes this as a mixin. It starts {@code bumpless
 * rig run} as a process, so that the cluster has the shipped class path and JVM options.
 */
public final class ClusterHarness {
  private static final int EXIT_CODE_VIOLATION = 1;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "DIRECTORY",
      description = "Receives the scenarios, histories and logs.")
  private Path outputDirectory = Path.of("target", "benchmark");

  private String launcher = getLauncher();

  /** Returns the path of this build's {@code bumpless} command. */
  public static String getLauncher() {
    return System.getProperty("bumpless.launcher", "./bumpless");
  }

  /** Returns a harness with the same output directory that runs another build. */
  public ClusterHarness withLauncher(Path otherLauncher) {
    ClusterHarness harness = new ClusterHarness();
    harness.outputDirectory = outputDirectory;
    harness.launcher = otherLauncher.toAbsolutePath().toString();
    return harness;
  }

  /** Creates and returns the subdirectory {@code name} of the output directory. */
  public Path createDirectory(String name) throws IOException {
    return Files.createDirectories(outputDirectory.resolve(name));
  }

  /**
   * Runs {@code scenarioFile} on a new local cluster, and writes the history beside it.
   *
   * @throws IOException if the rig fails or finds a safety violation; late cycles are a result
   */
  public RunResult runScenario(Path scenarioFile, String... rigArguments)
      throws IOException, InterruptedException {
    return runScenario(scenarioFile, Map.of(), List.of(rigArguments));
  }

  /** Like the other overload, with additional environment variables for the rig. */
  public RunResult runScenario(
      Path scenarioFile, Map<String, String> environment, List<String> rigArguments)
      throws IOException, InterruptedException {
    HistoryDirectory history = new HistoryDirectory(scenarioFile.resolveSibling("history"));
    history.prepare();
    Path logFile = scenarioFile.resolveSibling("rig.log");
    ProcessBuilder builder =
        new ProcessBuilder(launcher, "rig", "run")
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile());
    builder.command().addAll(List.of(scenarioFile.toString(), "--output=" + history.path()));
    builder.command().addAll(rigArguments);
    builder.environment().putAll(environment);
    System.err.println("running " + scenarioFile);
    int exitCode = runProcess(builder);
    if (exitCode > EXIT_CODE_VIOLATION || !history.isComplete()) {
      throw new IOException(
          "the rig failed with exit code %d; see %s".formatted(exitCode, logFile));
    }
    Verdict verdict = history.readVerdict(Verdict.class);
    if (!verdict.outcome().isVerifiedSafe()) {
      throw new IOException(
          "safety violations: %s; see %s".formatted(verdict.violations(), logFile));
    }
    return new RunResult(verdict, history.readHistory(), history);
  }

  private static int runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = builder.start();
    Thread shutdownHook = new Thread(process::destroy);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    int exitCode = process.waitFor();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    return exitCode;
  }
}
