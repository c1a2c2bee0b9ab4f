package io.bumpless.cli.operator;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.plan.NetworkDiff;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bumpless apply}. */
@Command(name = "apply", description = "Change the running network to match a network file.")
public final class ApplyCommand extends OperatorCommand {
  @Mixin private NetworkOptions files;
  @Mixin private ChangeOptions options;

  @Option(
      names = "--base-epoch",
      paramLabel = "EPOCH",
      description = "Refuse the change unless this epoch still runs.")
  private @Nullable Long baseEpoch;

  @Option(
      names = "--state",
      paramLabel = "COMPONENT=ID",
      description = "Start a component from the state that `state import` stored as ID.")
  private Map<String, Long> importedStates = new TreeMap<>();

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    ChangeRequest request =
        files.uploadRequest(client, network -> options.createRequest(network, importedStates));
    for (String name : importedStates.keySet()) {
      if (request.base() == null
          && request.network().components().stream()
              .noneMatch(component -> component.name().equals(name))) {
        throw new CommandException(
            ExitCode.INVALID_INPUT,
            "--state: " + files.getNetworkPath() + " has no component " + name);
      }
    }
    if (Repetition.isAccepted(
        () -> client.getChange(request.id()), () -> client.submitChange(request))) {
      return ChangeProgress.followChange(client, request.id(), request.hold(), output);
    }
    ChangePreview preview = client.previewChange(request);
    long runningEpoch = preview.plan().baseEpoch();
    if (baseEpoch != null && baseEpoch > runningEpoch) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "--base-epoch is " + baseEpoch + ", but the newest epoch is " + runningEpoch);
    }
    if (!options.reviewChange(preview, importedStates.keySet(), output)) {
      return ExitCode.FAILURE;
    }
    output.printProgress("submitting change " + request.id());
    if (hasUserEdits(preview.diff()) || !importedStates.isEmpty() || !isApplied(client, request)) {
      client.submitChange(options.limitDeletions(pinToPreview(request, preview), preview));
    }
    return ChangeProgress.followChange(client, request.id(), request.hold(), output);
  }

  /** Returns false if {@code diff} at most upgrades the semantics of an earlier release. */
  private static boolean hasUserEdits(NetworkDiff diff) {
    return !NetworkDiff.compute(
            diff.createOldEntries().withCurrentSemantics(), diff.createNewEntries())
        .isEmpty();
  }

  /** Returns a request that makes only the reviewed edits, whatever is applied before it. */
  private ChangeRequest pinToPreview(ChangeRequest request, ChangePreview preview) {
    if (preview.plan().baseEpoch() == 0) {
      return request.withBaseEpoch(0L);
    }
    return (request.base() == null ? request.withEdits(preview.diff()) : request)
        .withBaseEpoch(baseEpoch);
  }

  /** A repetition with rebuilt JARs has another source hash, but no edit once it is applied. */
  private static boolean isApplied(OperatorClient client, ChangeRequest request)
      throws IOException {
    return Repetition.trySend(() -> client.getChange(request.id()), ApiException.Code.NOT_FOUND)
        .filter(
            known ->
                known.state() == ChangeState.APPLIED
                    && known.autoRevertMs() >= request.autoRevertMs())
        .isPresent();
  }
}
