package io.bumpless.cli;

import io.bumpless.cli.backup.BackupCommand;
import io.bumpless.cli.backup.RestoreCommand;
import io.bumpless.cli.bridge.BridgeCommand;
import io.bumpless.cli.cluster.ClusterCommand;
import io.bumpless.cli.cluster.NodeCommand;
import io.bumpless.cli.credential.CredentialCommand;
import io.bumpless.cli.doctor.DoctorCommand;
import io.bumpless.cli.history.ExplainCommand;
import io.bumpless.cli.history.ReplayCommand;
import io.bumpless.cli.network.NetworkCommand;
import io.bumpless.cli.operator.ApplyCommand;
import io.bumpless.cli.operator.CancelCommand;
import io.bumpless.cli.operator.CommitCommand;
import io.bumpless.cli.operator.HistoryCommand;
import io.bumpless.cli.operator.PlanCommand;
import io.bumpless.cli.operator.RevertCommand;
import io.bumpless.cli.operator.RolloutCommand;
import io.bumpless.cli.operator.SafeguardCommand;
import io.bumpless.cli.operator.SetCommand;
import io.bumpless.cli.operator.StatusCommand;
import io.bumpless.cli.pmu.PmuCommand;
import io.bumpless.cli.rig.DemoCommand;
import io.bumpless.cli.rig.RigCommand;
import io.bumpless.cli.signal.SignalCommand;
import io.bumpless.cli.state.StateCommand;
import io.bumpless.cli.subscription.SubscribeCommand;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ScopeType;

/** The root of the {@code bumpless} command. */
@Command(
    name = "bumpless",
    description = "Changes a running control network without stopping it or missing a deadline.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.VersionProvider.class)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ValidateCommand.class,
          PlanCommand.class,
          ApplyCommand.class,
          SetCommand.class,
          SignalCommand.class,
          RolloutCommand.class,
          CommitCommand.class,
          CancelCommand.class,
          RevertCommand.class,
          NetworkCommand.class,
          StateCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          StatusCommand.class,
          SubscribeCommand.class,
          HistoryCommand.class,
          SafeguardCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          ExplainCommand.class,
          ReplayCommand.class,
          CredentialCommand.class,
          DoctorCommand.class,
          PmuCommand.class,
          BridgeCommand.class,
          RigCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("validate")) {
      ValidateCommand.startWarmUp(arguments);
    }
    // Only a writer that wraps System.out directly sees its write errors.
    PrintWriter stdout = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    System.exit(createCommandLine(arguments).setOut(stdout).execute(arguments));
  }

  private static int executeWithChecks(CommandLine.ParseResult parsed) {
    CommandLine command = parsed.commandSpec().commandLine();
    for (String argument : parsed.originalArgs()) {
      // The JVM replaces each byte that it cannot decode with this character.
      if (argument.indexOf('\uFFFD') >= 0) {
        command
            .getErr()
            .println(
                "argument "
                    + argument
                    + " is not valid in the locale's encoding; use UTF-8 with LC_ALL=C.UTF-8");
        return ExitCode.INVALID_INPUT;
      }
    }
    int exitCode = new CommandLine.RunLast().execute(parsed);
    if (!command.getOut().checkError()) {
      return exitCode;
    }
    command.getErr().println("the command has run, but writing to standard output failed");
    return exitCode == ExitCode.SUCCESS ? ExitCode.FAILURE : exitCode;
  }

  /**
   * Returns the parser. Commands print through it, so a test can capture their output. If {@code
   * arguments} select a subcommand, it has only that one, because building all takes longer than
   * most commands run.
   */
  public static CommandLine createCommandLine(String... arguments) {
    List<Class<?>> selected =
        SUBCOMMANDS.stream()
            .filter(
                type ->
                    arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0])
                        && !type.getAnnotation(Command.class).helpCommand())
            .toList();
    CommandLine commandLine = new CommandLine(new Main());
    if (arguments.length == 1
        && commandLine.getCommandSpec().optionsMap().containsKey(arguments[0])) {
      SUBCOMMANDS.forEach(type -> commandLine.addSubcommand(createSummary(type)));
    } else {
      (selected.isEmpty() ? SUBCOMMANDS : selected).forEach(commandLine::addSubcommand);
    }
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::executeWithChecks)
        .setExecutionExceptionHandler(new FailureHandler());
  }

  /** Returns a subcommand without its options, which is all that the root's help shows. */
  private static CommandSpec createSummary(Class<?> type) {
    Command command = type.getAnnotation(Command.class);
    CommandSpec summary = CommandSpec.create().name(command.name());
    summary.usageMessage().header(command.header()).description(command.description());
    return summary;
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"bumpless " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
