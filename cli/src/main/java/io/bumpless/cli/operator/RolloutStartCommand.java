package io.bumpless.cli.operator;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.Text;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.RolloutStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bumpless rollout start}. */
@Command(
    name = "start",
    description = "Start a rollout, and follow it. The managers continue it if this command ends.")
final class RolloutStartCommand extends OperatorCommand {
  private static final long POLL_INTERVAL_NS = 500_000_000;

  @Mixin private NetworkOptions files;
  @Mixin private ChangeOptions options;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      defaultValue = "5m",
      description = "How long each wave must run without a defect. Default: ${DEFAULT-VALUE}.")
  private Duration waitPeriod;

  @Option(
      names = "--waves",
      paramLabel = "COUNT",
      split = ",",
      description = "The count of areas in each wave; the last repeats. Default: 1,2,4 and so on.")
  private List<Integer> waveSizes = new ArrayList<>();

  @Option(
      names = "--first",
      paramLabel = "AREA",
      split = ",",
      description = "Regions or areas that go first, in this order.")
  private List<String> firstRegions = new ArrayList<>();

  @Option(names = "--detach", description = "Return once the managers have stored the rollout.")
  private boolean isDetached;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    waveSizes.forEach(size -> CommandException.checkRange("--waves", size, 1, Integer.MAX_VALUE));
    ChangeRequest change =
        files.uploadRequest(client, network -> options.createRequest(network, Map.of()));
    if (!Repetition.isAccepted(
        () -> client.getRollout(change.id()), () -> startRollout(client, change))) {
      ChangePreview preview = client.previewChange(change);
      if (!options.reviewChange(preview, Set.of(), output)) {
        return ExitCode.FAILURE;
      }
      output.printProgress("starting rollout " + change.id());
      startRollout(
          client,
          options.limitDeletions(
              change.base() == null ? change.withEdits(preview.diff()) : change, preview));
    }
    RolloutStatus status = client.getRollout(change.id());
    Set<RolloutStatus.Wave> printedWaves = new HashSet<>();
    while (!isDetached && !status.state().isFinal()) {
      for (RolloutStatus.Wave wave : status.waves()) {
        if (wave.state() != null && printedWaves.add(wave)) {
          output.printProgress(
              Text.escapeControls(
                  "change " + wave.changeId() + " " + RolloutCommand.formatState(wave)));
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL_NS);
      status = client.getRollout(change.id());
    }
    RolloutCommand.printRollout(status, output);
    return status.state().isFinal() && status.state() != RolloutState.COMPLETED
        ? ExitCode.FAILURE
        : ExitCode.SUCCESS;
  }

  private RolloutStatus startRollout(OperatorClient client, ChangeRequest change)
      throws IOException {
    return client.startRollout(
        new RolloutRequest(change, waitPeriod.toMillis(), waveSizes, firstRegions));
  }
}
