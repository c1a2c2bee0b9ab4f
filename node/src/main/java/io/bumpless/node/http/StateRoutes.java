package io.bumpless.node.http;

import static io.bumpless.node.http.OperatorRoutes.awaitResult;

import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StateExportRequest;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.api.StateService;
import io.bumpless.protocol.http.ApiLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Maps the export and import operations of docs/http-api.md to a {@link StateService}. State may be
 * confidential, so a viewer cannot read it.
 */
final class StateRoutes {
  private final OperatorService service;
  private final List<Route> routes = new ArrayList<>();

  @FunctionalInterface
  private interface Operation<T> {
    CompletableFuture<T> startRequest(StateService states, Request request) throws IOException;
  }

  private StateRoutes(OperatorService service) {
    this.service = service;
  }

  static List<Route> createRoutes(OperatorService service) {
    StateRoutes builder = new StateRoutes(service);
    builder.addBackups();
    builder.addExports();
    builder.addImports();
    return builder.routes;
  }

  private void addBackups() {
    addRoute("GET", "/cut", replyWithJson((states, _) -> states.describeCut()));
    addRoute(
        "GET",
        "/audit-record",
        _ -> createBinaryResponse(awaitResult(service.getStateService().readAuditRecord()).get()));
    addRoute(
        "POST",
        "/snapshot-queries",
        replyWithJson(
            (states, request) ->
                states.findSnapshots(request.user(), request.readJson(SnapshotQuery.class))));
    addRoute("GET", "/snapshot-content", replyWithBytes(StateRoutes::readSnapshot));
    addRoute(
        "PUT",
        "/audit-record",
        Permission.ADMINISTER,
        replyWithEmptyJson(
            (states, request) -> states.restoreAuditRecord(request.user(), request.readBody())));
    addRoute(
        "POST",
        "/restores",
        Permission.ADMINISTER,
        replyWithEmptyJson(
            (states, request) -> states.startRestore(request.readJson(RestoreRequest.class))));
  }

  private void addExports() {
    addRoute(
        "POST",
        "/state-exports",
        replyWithJson(
            (states, request) ->
                states.startExport(request.user(), request.readJson(StateExportRequest.class))));
    addRoute(
        "GET",
        "/state-exports/{id}",
        replyWithJson(
            (states, request) ->
                states.describeExport(getWorker(request), request.getPathNumber())));
    addRoute(
        "GET",
        "/state-exports/{id}/content",
        replyWithBytes(
            (states, request) ->
                states.readExport(
                    getWorker(request), request.getPathNumber(), getOffset(request))));
    addRoute(
        "DELETE",
        "/state-exports/{id}",
        replyWithEmptyJson(
            (states, request) -> states.deleteExport(getWorker(request), request.getPathNumber())));
  }

  private void addImports() {
    addRoute(
        "POST",
        "/state-imports",
        replyWithEmptyJson(
            (states, request) ->
                states.startImport(request.user(), request.readJson(StateImport.class))));
    addRoute("GET", "/state-imports", replyWithJson((states, _) -> states.listImports()));
    addRoute(
        "PUT",
        "/state-imports/{id}/content",
        replyWithEmptyJson(
            (states, request) ->
                states.writeImport(
                    request.getPathNumber(), getOffset(request), request.readBody())));
    addRoute(
        "GET",
        "/state-imports/{id}/copies",
        replyWithJson((states, request) -> states.countImportCopies(request.getPathNumber())));
    addRoute(
        "DELETE",
        "/state-imports/{id}",
        replyWithEmptyJson(
            (states, request) -> states.deleteImport(request.user(), request.getPathNumber())));
  }

  private void addRoute(String method, String path, Route.Handler handler) {
    addRoute(method, path, Permission.SUBMIT, handler);
  }

  private void addRoute(String method, String path, Permission permission, Route.Handler handler) {
    routes.add(Route.of(method, ApiLimits.VERSION_PATH + path, permission, handler));
  }

  private <T> Route.Handler replyWithJson(Operation<T> operation) {
    return request ->
        Response.ofJson(awaitResult(operation.startRequest(service.getStateService(), request)));
  }

  private <T> Route.Handler replyWithEmptyJson(Operation<T> operation) {
    return replyWithJson(
        (states, request) -> operation.startRequest(states, request).thenApply(_ -> Map.of()));
  }

  private Route.Handler replyWithBytes(Operation<byte[]> operation) {
    return request ->
        createBinaryResponse(
            awaitResult(operation.startRequest(service.getStateService(), request)));
  }

  private static Response createBinaryResponse(byte[] body) {
    return new Response(200, "application/octet-stream", body);
  }

  private static CompletableFuture<byte[]> readSnapshot(StateService states, Request request) {
    return states.readSnapshot(
        getWorker(request),
        (int) request.getQueryNumber("stream_id", Integer.MAX_VALUE, 0),
        request.getQueryNumber("tick", Long.MAX_VALUE, 0),
        getOffset(request));
  }

  private static String getWorker(Request request) {
    return request
        .findQueryParameter("worker")
        .orElseThrow(
            () -> new ApiException(ApiException.Code.INVALID, "the parameter worker is required"));
  }

  private static long getOffset(Request request) {
    return request.getQueryNumber("offset", Long.MAX_VALUE, 0);
  }
}
