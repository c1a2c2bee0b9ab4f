package io.bumpless.cli.operator;

import io.bumpless.cli.ExitCode;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Sha256;
import io.bumpless.protocol.api.ChangePreview;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.http.ApiJson;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code bumpless set}. */
@Command(name = "set", description = "Change parameters of a running component.")
public final class SetCommand extends OperatorCommand {
  @Parameters(index = "0", paramLabel = "COMPONENT", description = "The component's name.")
  private String name;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "KEY=VALUE",
      description = "A parameter and its new value. A list or map is JSON text.")
  private Map<String, String> values;

  @Mixin private ChangeOptions options;

  @Override
  protected int runCommand(OperatorClient client) throws IOException {
    Network base = client.getNetwork(name);
    Network edited =
        new Network(base.timing(), List.of(), List.of(setParams(base.components().getFirst())));
    ChangeRequest request =
        options
            .createRequest(edited, Map.of())
            .withBase(base)
            .withSourceSha256(
                Sha256.computeHex(ApiJson.writeValue(List.of(name, new TreeMap<>(values)))));
    if (Repetition.isAccepted(
        () -> client.getChange(request.id()), () -> client.submitChange(request))) {
      return ChangeProgress.followChange(client, request.id(), request.hold(), output);
    }
    ChangePreview preview = client.previewChange(request);
    if (!options.reviewChange(preview, Set.of(), output)) {
      return ExitCode.FAILURE;
    }
    output.printProgress("submitting change " + request.id());
    client.submitChange(options.limitDeletions(request, preview));
    return ChangeProgress.followChange(client, request.id(), request.hold(), output);
  }

  private ComponentSpec setParams(ComponentSpec spec) {
    ComponentDefinition old = spec.definition();
    SortedMap<String, String> params = new TreeMap<>(old.params());
    params.putAll(values);
    return new ComponentSpec(old.withParams(params), spec.replicas(), spec.nodes());
  }
}
