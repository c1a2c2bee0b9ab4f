package io.bumpless.cli.operator;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.cli.Text;
import io.bumpless.cli.UserOptions;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.substation.HistoryClient;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that talks to the manager leader. */
public abstract class OperatorCommand implements Callable<Integer> {
  @Mixin protected OutputOptions output;

  @Mixin private ClusterOptions cluster;

  @Mixin private UserOptions user;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "15",
      description = "How long each request is retried without a leader. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds;

  /** Returns the {@link ExitCode}. */
  protected abstract int runCommand(OperatorClient client) throws IOException;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = cluster.openDirectory();
    try (OperatorClient client =
        new OperatorClient(directory.readCluster(), readCredential(directory), getTimeout())) {
      return runCommand(client);
    } catch (ApiException e) {
      throw new CommandException(
          getExitCode(e.getCode()), Text.escapeControls(String.valueOf(e.getMessage())));
    }
  }

  protected HistoryClient connectGateways() throws IOException {
    ClusterDirectory directory = cluster.openDirectory();
    return new HistoryClient(directory.readCluster(), readCredential(directory), getTimeout());
  }

  private Duration getTimeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  protected final ClusterDirectory openDirectory() throws IOException {
    return cluster.openDirectory();
  }

  protected final Credential readCredential(ClusterDirectory directory) {
    return user.readCredential(directory);
  }

  private static int getExitCode(ApiException.Code code) {
    return switch (code) {
      case INVALID, NOT_FOUND, TOO_LARGE -> ExitCode.INVALID_INPUT;
      case FORBIDDEN, CONFLICT -> ExitCode.FAILURE;
      case RATE_LIMITED, UNAVAILABLE -> ExitCode.UNAVAILABLE;
      case INTERNAL -> ExitCode.INTERNAL_ERROR;
    };
  }

  final Cluster readCluster() throws IOException {
    return cluster.openDirectory().readCluster();
  }
}
