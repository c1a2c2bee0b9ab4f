package io.bumpless.node.http;

import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ApiException.Code;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.RolloutState;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.SignalRequest;
import io.bumpless.protocol.http.ApiLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Maps the JSON operations of docs/http-api.md to an {@link OperatorService}. */
final class OperatorRoutes {
  /** Only a last resort. Each operation fails by itself when it stalls or the term ends. */
  private static final Duration SERVICE_TIMEOUT = Duration.ofMinutes(30);

  private final OperatorService service;
  private final RepackedArtifacts repackedArtifacts;
  private final List<Route> routes = new ArrayList<>();

  @FunctionalInterface
  private interface Operation {
    CompletableFuture<?> startRequest(Request request) throws IOException;
  }

  private OperatorRoutes(OperatorService service) {
    this.service = service;
    repackedArtifacts =
        new RepackedArtifacts(
            () ->
                awaitResult(service.getNetworkHistory(Long.MAX_VALUE - 1, Long.MAX_VALUE))
                    .toNetwork(),
            sha256 -> awaitResult(service.openArtifact(sha256)).stream());
  }

  static List<Route> createRoutes(OperatorService service) {
    OperatorRoutes builder = new OperatorRoutes(service);
    builder.addQueries();
    builder.addUpdates();
    builder.addRollouts();
    builder.addSignals();
    return builder.routes;
  }

  /** Waits for the service's result, or throws its {@link ApiException}. */
  static <T> T awaitResult(CompletableFuture<T> result) {
    try {
      return result.orTimeout(SERVICE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException e) {
      throw switch (e.getCause()) {
        case ApiException cause -> cause;
        case TimeoutException _ ->
            new ApiException(
                Code.UNAVAILABLE, "no result within " + SERVICE_TIMEOUT.toSeconds() + " s");
        case null, default -> e;
      };
    }
  }

  private void addQueries() {
    addQuery("/status", _ -> service.getStatus());
    addQuery(
        "/regions/{name}/components",
        request -> service.listComponents(request.getPathParameter()));
    addQuery(
        "/nodes/{name}/safe-to-stop",
        request -> service.checkSafeToStop(request.getPathParameter()));
    addQuery(
        "/regions/{name}/substations",
        request -> service.listSubstations(request.getPathParameter()));
    addQuery(
        "/search", request -> service.searchNames(request.findQueryParameter("query").orElse("")));
    addQuery(
        "/substations/{name}/timing",
        request ->
            service.getCycleTiming(
                request.getPathParameter(), request.getQueryNumber("tick", Long.MAX_VALUE)));
    addQuery("/administration", _ -> service.getAdministration());
    addQuery(
        "/network-history",
        request ->
            service.getNetworkHistory(
                request.getQueryNumber("from_tick", Long.MAX_VALUE, 0),
                request.getQueryNumber("to_tick", Long.MAX_VALUE, Long.MAX_VALUE)));
    addQuery("/network", this::getNetwork);
    addQuery("/changes", this::listChanges);
    addQuery("/changes/{id}/edits", request -> service.listEdits(request.getPathParameter()));
    addQuery("/changes/{id}", this::awaitChange);
  }

  private void addUpdates() {
    // Planning runs the proposed code on a worker, so it is not a query.
    addRoute(
        "POST",
        "/plans",
        Permission.SUBMIT,
        request ->
            service.planChange(repackedArtifacts.replaceHashes(request.readJson(Network.class))));
    addRoute(
        "POST",
        "/previews",
        Permission.SUBMIT,
        request ->
            service.previewChange(
                request.user(),
                repackedArtifacts.replaceHashesForPreview(
                    request.readJson(ChangeRequest.class),
                    () -> awaitResult(service.listReplacedArtifacts()))));
    addRoute(
        "POST",
        "/changes",
        Permission.SUBMIT,
        request ->
            service.submitChange(
                request.user(),
                repackedArtifacts.replaceHashes(
                    request.readJson(ChangeRequest.class).withDefaultSource())));
    addRoute(
        "POST",
        "/reverts",
        Permission.SUBMIT,
        request -> service.revertChange(request.user(), request.readJson(RevertRequest.class)));
    addRoute(
        "POST",
        "/changes/{id}/commit",
        Permission.DECIDE,
        request -> service.commitChange(request.user(), request.getPathParameter()));
    addRoute(
        "POST",
        "/changes/{id}/cancel",
        Permission.DECIDE,
        request -> service.cancelChange(request.user(), request.getPathParameter()));
    addRoute(
        "PUT", "/nodes/{name}/drain", Permission.ADMINISTER, request -> setDrained(request, true));
    addRoute(
        "DELETE",
        "/nodes/{name}/drain",
        Permission.ADMINISTER,
        request -> setDrained(request, false));
    addRoute(
        "POST",
        "/nodes/{name}/trust-disk",
        Permission.ADMINISTER,
        request ->
            service.trustDisk(request.user(), request.getPathParameter()).thenApply(_ -> Map.of()));
    addRoute(
        "POST",
        "/safeguards",
        Permission.ADMINISTER,
        request -> service.setSafeguard(request.user(), request.readJson(SafeguardRequest.class)));
  }

  private void addRollouts() {
    addQuery("/rollouts", _ -> service.listRollouts());
    addQuery("/rollouts/{id}", request -> service.getRollout(request.getPathParameter()));
    addRoute("POST", "/rollouts", Permission.SUBMIT, this::startRollout);
    addRolloutAction("pause", RolloutState.PAUSED);
    addRolloutAction("resume", RolloutState.RUNNING);
    addRolloutAction("cancel", RolloutState.CANCELLED);
  }

  private void addSignals() {
    addQuery("/signals", _ -> service.getSignalService().listSignals());
    addQuery(
        "/signal-values",
        request ->
            service
                .getSignalService()
                .listSentValues(request.findQueryParameter("signal").orElse(null)));
    addRoute(
        "POST",
        "/signals/{name}",
        Permission.SEND_SIGNAL,
        request ->
            service
                .getSignalService()
                .sendSignal(
                    request.user(),
                    request.getPathParameter(),
                    request.readJson(SignalRequest.class)));
  }

  private CompletableFuture<?> startRollout(Request request) throws IOException {
    RolloutRequest rollout = request.readJson(RolloutRequest.class);
    return service.startRollout(
        request.user(),
        new RolloutRequest(
            repackedArtifacts.replaceHashes(rollout.change().withDefaultSource()),
            rollout.waitMs(),
            rollout.waveSizes(),
            rollout.firstRegions()));
  }

  private void addRolloutAction(String action, RolloutState state) {
    addRoute(
        "POST",
        "/rollouts/{id}/" + action,
        Permission.DECIDE,
        request -> service.setRolloutState(request.user(), request.getPathParameter(), state));
  }

  private void addQuery(String path, Operation operation) {
    addRoute("GET", path, Permission.READ, operation);
  }

  private void addRoute(String method, String path, Permission permission, Operation operation) {
    Route.Handler handler =
        request -> Response.ofJson(awaitResult(operation.startRequest(request)));
    routes.add(Route.of(method, ApiLimits.VERSION_PATH + path, permission, handler));
  }

  private CompletableFuture<?> getNetwork(Request request) {
    Optional<String> component = request.findQueryParameter("component");
    return service
        .getNetwork()
        .thenApply(
            network -> component.map(name -> selectComponent(network, name)).orElse(network));
  }

  private static Network selectComponent(Network network, String name) {
    ComponentSpec component =
        network.components().stream()
            .filter(spec -> spec.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new ApiException(
                        Code.NOT_FOUND, "the running network has no component " + name));
    return new Network(network.timing(), List.of(), List.of(component));
  }

  private CompletableFuture<?> listChanges(Request request) {
    int maxCount = ApiLimits.MAX_PAGE_CHANGES;
    return service.listChanges(
        request.getQueryNumber("after", Long.MAX_VALUE, 0),
        (int) request.getQueryNumber("limit", maxCount, maxCount));
  }

  private CompletableFuture<?> awaitChange(Request request) {
    return service.awaitChange(
        request.getPathParameter(),
        request.findQueryParameter("known_state").map(OperatorRoutes::parseState).orElse(null),
        request.getQueryNumber("wait_ms", ApiLimits.MAX_WAIT_MS, ApiLimits.MAX_WAIT_MS));
  }

  private CompletableFuture<?> setDrained(Request request, boolean isDrained) {
    return service
        .setDrained(request.user(), request.getPathParameter(), isDrained)
        .thenApply(_ -> Map.of());
  }

  private static ChangeState parseState(String text) {
    return Arrays.stream(ChangeState.values())
        .filter(state -> state.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() -> new ApiException(Code.INVALID, "unknown change state \"" + text + "\""));
  }
}
