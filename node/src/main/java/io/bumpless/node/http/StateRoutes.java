package io.bumpless.node.http;

import static io.bumpless.node.http.OperatorRoutes.awaitResult;

import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StateExportRequest;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.http.ApiLimits;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Maps the export and import operations of docs/http-api.md to a {@link
 * io.bumpless.protocol.api.StateService}. State may be confidential, so a viewer cannot read it.
 */
final class StateRoutes {
  private StateRoutes() {}

  static List<Route> createRoutes(OperatorService service) {
    return List.of(
        createRoute(
            "GET",
            "/cut",
            _ -> Response.ofJson(awaitResult(service.getStateService().describeCut()))),
        createRoute(
            "GET",
            "/audit-record",
            _ ->
                new Response(
                    200,
                    "application/octet-stream",
                    awaitResult(service.getStateService().readAuditRecord()).get())),
        Route.of(
            "PUT",
            ApiLimits.VERSION_PATH + "/audit-record",
            Permission.ADMINISTER,
            request ->
                awaitCompletion(
                    service
                        .getStateService()
                        .restoreAuditRecord(request.user(), request.readBody()))),
        createRoute(
            "POST",
            "/state-exports",
            request ->
                Response.ofJson(
                    awaitResult(
                        service
                            .getStateService()
                            .startExport(
                                request.user(), request.readJson(StateExportRequest.class))))),
        createRoute(
            "GET",
            "/state-exports/{id}",
            request ->
                Response.ofJson(
                    awaitResult(
                        service
                            .getStateService()
                            .describeExport(getWorker(request), request.getPathNumber())))),
        createRoute(
            "GET",
            "/state-exports/{id}/content",
            request ->
                new Response(
                    200,
                    "application/octet-stream",
                    awaitResult(
                        service
                            .getStateService()
                            .readExport(
                                getWorker(request), request.getPathNumber(), getOffset(request))))),
        createRoute(
            "DELETE",
            "/state-exports/{id}",
            request ->
                awaitCompletion(
                    service
                        .getStateService()
                        .deleteExport(getWorker(request), request.getPathNumber()))),
        createRoute(
            "POST",
            "/snapshot-queries",
            request ->
                Response.ofJson(
                    awaitResult(
                        service
                            .getStateService()
                            .findSnapshots(
                                request.user(), request.readJson(SnapshotQuery.class))))),
        createRoute(
            "GET",
            "/snapshot-content",
            request ->
                new Response(
                    200,
                    "application/octet-stream",
                    awaitResult(
                        service
                            .getStateService()
                            .readSnapshot(
                                getWorker(request),
                                (int) request.getQueryNumber("stream_id", Integer.MAX_VALUE, 0),
                                request.getQueryNumber("tick", Long.MAX_VALUE, 0),
                                getOffset(request))))),
        Route.of(
            "POST",
            ApiLimits.VERSION_PATH + "/restores",
            Permission.ADMINISTER,
            request ->
                awaitCompletion(
                    service
                        .getStateService()
                        .startRestore(request.readJson(RestoreRequest.class)))),
        createRoute(
            "POST",
            "/state-imports",
            request ->
                awaitCompletion(
                    service
                        .getStateService()
                        .startImport(request.user(), request.readJson(StateImport.class)))),
        createRoute(
            "GET",
            "/state-imports",
            _ -> Response.ofJson(awaitResult(service.getStateService().listImports()))),
        createRoute(
            "PUT",
            "/state-imports/{id}/content",
            request ->
                awaitCompletion(
                    service
                        .getStateService()
                        .writeImport(
                            request.getPathNumber(), getOffset(request), request.readBody()))),
        createRoute(
            "GET",
            "/state-imports/{id}/copies",
            request ->
                Response.ofJson(
                    awaitResult(
                        service.getStateService().countImportCopies(request.getPathNumber())))),
        createRoute(
            "DELETE",
            "/state-imports/{id}",
            request ->
                awaitCompletion(
                    service
                        .getStateService()
                        .deleteImport(request.user(), request.getPathNumber()))));
  }

  private static Route createRoute(String method, String path, Route.Handler handler) {
    return Route.of(method, ApiLimits.VERSION_PATH + path, Permission.SUBMIT, handler);
  }

  private static Response awaitCompletion(CompletableFuture<?> completion) throws IOException {
    return Response.ofJson(awaitResult(completion.thenApply(_ -> Map.of())));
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
