package io.bumpless.cli.subscription;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.PeriodConverter;
import io.bumpless.cli.UserOptions;
import io.bumpless.client.subscription.SubscriptionClient;
import io.bumpless.client.subscription.SubscriptionEvent;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code bumpless subscribe}. */
@Command(
    name = "subscribe",
    description = "Print the voted outputs of components, one line each, until stopped.")
public final class SubscribeCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofMinutes(1);

  @Parameters(paramLabel = "COMPONENT", arity = "1..*", description = "Running components.")
  private List<String> components;

  @Option(
      names = "--every",
      paramLabel = "DURATION",
      converter = PeriodConverter.class,
      description = "Print only the first output in each such period, such as 200ms, 1s or 5m.")
  private Duration every = Duration.ZERO;

  @Option(names = "--count", paramLabel = "N", description = "Exit after this many outputs.")
  private long maxCount = Long.MAX_VALUE;

  @Option(names = "--json", description = "Print each event as one line of JSON.")
  private boolean isJson;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private UserOptions userOptions;
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (maxCount < 1) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "--count=" + maxCount + " is not positive");
    }
    PrintWriter stdout = command.commandLine().getOut();
    Set<String> seenComponents = new HashSet<>();
    try (SubscriptionClient client = connectClient()) {
      for (long count = 0; count < maxCount && !stdout.checkError(); ) {
        SubscriptionEvent event = client.pollEvent(POLL_TIMEOUT).orElse(null);
        if (event instanceof SubscriptionEvent.Output) {
          seenComponents.add(event.component());
          count++;
        } else if (event instanceof SubscriptionEvent.Interruption(String component, var cause)
            && cause == SubscriptionEvent.Cause.UNKNOWN_COMPONENT
            && !seenComponents.contains(component)) {
          throw new CommandException(
              ExitCode.INVALID_INPUT, "the running network has no component " + component);
        }
        if (event != null) {
          stdout.println(isJson ? EventText.formatJson(event) : EventText.formatLine(event));
        }
      }
    }
    return ExitCode.SUCCESS;
  }

  private SubscriptionClient connectClient() throws IOException {
    ClusterDirectory directory = clusterOptions.openDirectory();
    try {
      SubscriptionClient client =
          new SubscriptionClient(
              directory.readCluster(), userOptions.readCredential(directory), components, every);
      client.followClusterFile(directory.getClusterFile());
      return client;
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.INVALID_INPUT, String.valueOf(e.getMessage()));
    }
  }
}
