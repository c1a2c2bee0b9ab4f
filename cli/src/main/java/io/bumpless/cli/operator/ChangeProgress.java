package io.bumpless.cli.operator;

import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.cli.Text;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns successive statuses of a change into progress lines. */
public final class ChangeProgress {
  private static final long RATE_INTERVAL_NS = 1_000_000_000;

  private @Nullable String lastLine;
  private long baselineNs;
  private long baselineBytes;
  private long baselineTotalBytes;

  /** Follows a change that was submitted without {@code --hold}, and returns the exit code. */
  public static int followChange(OperatorClient client, String id, OutputOptions output)
      throws IOException {
    return followChange(client, id, /* isHoldRequested= */ false, output);
  }

  /** Follows a change until it ends or is held, prints the result, and returns the exit code. */
  static int followChange(
      OperatorClient client, String id, boolean isHoldRequested, OutputOptions output)
      throws IOException {
    ChangeState state = printOutcome(client, id, output);
    return state == ChangeState.APPLIED || (state == ChangeState.HELD && isHoldRequested)
        ? ExitCode.SUCCESS
        : ExitCode.FAILURE;
  }

  /** Like {@link #followChange}, but returns the state that the change reached. */
  static ChangeState printOutcome(OperatorClient client, String id, OutputOptions output)
      throws IOException {
    ChangeProgress progress = new ChangeProgress();
    ChangeStatus result =
        client.watchChange(
            id,
            status ->
                progress
                    .describeStatus(status, System.nanoTime())
                    .ifPresent(output::printProgress));
    output.printResult(result, () -> describeResult(result));
    return result.state();
  }

  /** Describes a change once. If it transfers state, this asks again to measure the rate. */
  static String sampleChange(OperatorClient client, ChangeStatus first) throws IOException {
    ChangeProgress progress = new ChangeProgress();
    String line =
        progress.describeStatus(first, System.nanoTime()).orElseGet(() -> describeResult(first));
    if (first.transfers().isEmpty()) {
      return line;
    }
    LockSupport.parkNanos(RATE_INTERVAL_NS);
    return progress.describeStatus(client.getChange(first.id()), System.nanoTime()).orElse(line);
  }

  /** Returns a line for an unfinished change, unless it would repeat the previous one. */
  Optional<String> describeStatus(ChangeStatus status, long nowNs) {
    String line = describeState(status) + describeTransfers(status.transfers(), nowNs);
    boolean isNew =
        !line.equals(lastLine) && !status.state().isFinal() && status.state() != ChangeState.HELD;
    lastLine = line;
    return isNew ? Optional.of(line) : Optional.empty();
  }

  static String describeResult(ChangeStatus status) {
    return describeState(status)
        + switch (status.state()) {
          case APPLIED ->
              " as epoch %d at tick %d, after %s"
                  .formatted(
                      status.epoch(),
                      status.activationTick(),
                      Text.formatDuration(status.finishedUs() - status.submittedUs()));
          case HELD ->
              "; end it with `bumpless commit` or `bumpless cancel`\n" + describeRehearsals(status);
          case QUEUED, PREPARING, COMMITTED, REFUSED, ROLLED_BACK -> "";
        };
  }

  static String describeWarnings(ChangeStatus status) {
    return status.warnings().stream()
        .map(warning -> "warning: " + Text.escapeControls(warning) + "\n")
        .collect(Collectors.joining());
  }

  private static String describeState(ChangeStatus status) {
    String reason = status.reason().isEmpty() ? "" : ": " + status.reason();
    return Text.escapeControls(
        "change " + status.id() + " " + Text.formatEnum(status.state()) + reason);
  }

  private String describeTransfers(List<ChangeStatus.Transfer> transfers, long nowNs) {
    long totalBytes = transfers.stream().mapToLong(ChangeStatus.Transfer::totalBytes).sum();
    long completedBytes = transfers.stream().mapToLong(ChangeStatus.Transfer::completedBytes).sum();
    if (totalBytes == 0) {
      return "";
    }
    // A transfer that begins, ends or restarts invalidates the measured rate.
    if (totalBytes != baselineTotalBytes || completedBytes < baselineBytes) {
      baselineTotalBytes = totalBytes;
      baselineBytes = completedBytes;
      baselineNs = nowNs;
    }
    double bytesPerSecond =
        (completedBytes - baselineBytes) * 1e9 / Math.max(1, nowNs - baselineNs);
    return ", " + Text.formatProgress(completedBytes, totalBytes, bytesPerSecond);
  }

  private static String describeRehearsals(ChangeStatus status) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("COMPONENT", "REHEARSED STEPS", "DIFFERING OUTPUTS", "STEP TIME"));
    for (ChangeStatus.Rehearsal rehearsal : status.rehearsals()) {
      String stepTime = String.format(Locale.ROOT, "%.1f us", rehearsal.stepTimeNs() / 1e3);
      rows.add(
          List.of(
              rehearsal.component(),
              rehearsal.stepCount(),
              rehearsal.differingStepCount(),
              stepTime));
    }
    return Text.formatTable(rows);
  }
}
