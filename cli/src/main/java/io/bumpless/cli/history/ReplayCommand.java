package io.bumpless.cli.history;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.cli.operator.OperatorCommand;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.substation.HistoryClient;
import io.bumpless.engine.ComponentException;
import io.bumpless.engine.loader.CodeRefusedException;
import io.bumpless.model.Sha256;
import io.bumpless.model.file.NetworkFile;
import io.bumpless.protocol.api.NetworkHistory;
import io.bumpless.protocol.http.ApiLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless replay}. */
@Command(
    name = "replay",
    description =
        "Recompute past cycles on this machine. Exit 1 if a command differs from the recorded one.")
public final class ReplayCommand extends OperatorCommand {
  private static final int MAX_PRINTED_DIFFERENCES = 10;

  @Parameters(paramLabel = "SUBSTATION", description = "Compare only these. Default: all.")
  private List<String> substations = new ArrayList<>();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TICK",
      description = TickArgument.DESCRIPTION)
  private String from;

  @Option(names = "--to", paramLabel = "TICK", description = "The last tick. Default: the first.")
  private @Nullable String to;

  @Option(
      names = "--candidate",
      paramLabel = "NETWORK",
      description =
          "Also show how the commands would differ, had this network been applied at --from.")
  private @Nullable Path candidateFile;

  @Option(
      names = "--jar",
      paramLabel = "FILE",
      description = "A JAR of that time that the managers no longer store.")
  private List<Path> jarFiles = new ArrayList<>();

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    NetworkFile candidate = candidateFile == null ? null : NetworkFile.read(candidateFile);
    ReplaySources sources = new ReplaySources(client, readJars(candidate));
    NetworkHistory history = client.getNetworkHistory(0, Long.MAX_VALUE);
    long fromTick = TickArgument.parseTick("--from", from, history.timing());
    long toTick = to == null ? fromTick : TickArgument.parseTick("--to", to, history.timing());
    if (toTick < fromTick) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "--to=" + to + " is before --from=" + from);
    }
    try (HistoryClient gateways = connectGateways();
        HistoryReplay replay =
            new HistoryReplay(history, sources, gateways::retrieveHistory, fromTick, toTick)) {
      HistoryReplay.Result result =
          replay.compareCycles(
              selectSubstations(replay.getSubstations()),
              candidate == null ? null : candidate.network(),
              output::printProgress);
      output.printResult(result, () -> describeResult(result));
      return result.recomputed().getDifferingCount() == 0 ? ExitCode.SUCCESS : ExitCode.FAILURE;
    } catch (ComponentException | CodeRefusedException e) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, Text.escapeControls(String.valueOf(e.getMessage())));
    }
  }

  private Set<String> selectSubstations(Set<String> known) {
    if (known.isEmpty()) {
      throw new CommandException(
          ExitCode.FAILURE, "the managers know of no substation in that range");
    }
    for (String substation : substations) {
      if (!known.contains(substation)) {
        throw new CommandException(
            ExitCode.INVALID_INPUT,
            "the network had no substation " + substation + " in that range");
      }
    }
    return substations.isEmpty() ? known : new TreeSet<>(substations);
  }

  private Map<String, byte[]> readJars(@Nullable NetworkFile candidate) throws IOException {
    Map<String, byte[]> jars = new HashMap<>(candidate == null ? Map.of() : candidate.artifacts());
    for (Path file : jarFiles) {
      if (!Files.isRegularFile(file) || Files.size(file) > ApiLimits.MAX_BODY_BYTES) {
        throw new CommandException(
            ExitCode.INVALID_INPUT,
            "--jar=" + file + " is not a file of at most " + ApiLimits.MAX_BODY_BYTES + " bytes");
      }
      byte[] jar = Files.readAllBytes(file);
      jars.put(Sha256.computeHex(jar), jar);
    }
    return jars;
  }

  private static String describeResult(HistoryReplay.Result result) {
    StringBuilder text =
        new StringBuilder("ticks " + result.fromTick() + " to " + result.toTick() + "\n");
    for (HistoryReplay.Failure failure : result.failures()) {
      text.append(
          Text.escapeControls(
              "%s first failed at tick %d: %s\n"
                  .formatted(failure.component(), failure.tick(), failure.cause())));
    }
    text.append(describeComparison("recomputed", result.recomputed()));
    if (result.candidate() != null) {
      text.append(describeComparison("candidate", result.candidate()));
    }
    return text.toString();
  }

  private static String describeComparison(String label, Comparison comparison) {
    String summary =
        "%s: %d of %d cycles differ from the recorded commands\n"
            .formatted(label, comparison.getDifferingCount(), comparison.getCycleCount());
    if (comparison.getDifferingCount() == 0) {
      return summary;
    }
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("SUBSTATION", "TICK", "RECORDED", label.toUpperCase(Locale.ROOT)));
    comparison.getFirstDifferences().stream()
        .limit(MAX_PRINTED_DIFFERENCES)
        .forEach(
            each ->
                rows.add(
                    List.of(
                        each.substation(),
                        each.tick(),
                        Text.abbreviateHex(each.recorded()),
                        Text.abbreviateHex(each.computed()))));
    return summary
        + "substations that differ: "
        + Text.formatNames(comparison.getDifferingCountsBySubstation().keySet())
        + "\n"
        + Text.formatTable(rows);
  }
}
