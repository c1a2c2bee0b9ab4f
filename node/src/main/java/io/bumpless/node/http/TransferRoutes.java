package io.bumpless.node.http;

import static io.bumpless.node.http.OperatorRoutes.awaitResult;

import io.bumpless.model.validation.NetworkLimits;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ArtifactContent;
import io.bumpless.protocol.api.ArtifactUpload;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.http.ApiLimits;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipException;

/** The operations that stream JARs, and the one that reports how far any long request is. */
record TransferRoutes(OperatorService service, ExchangeTracker exchanges) {
  private static final String ARTIFACT_PATH = ApiLimits.VERSION_PATH + "/artifacts/{sha256}";
  private static final int PART_BYTES = 512 << 10;

  static List<Route> createRoutes(OperatorService service, ExchangeTracker exchanges) {
    TransferRoutes routes = new TransferRoutes(service, exchanges);
    return List.of(
        Route.of("PUT", ARTIFACT_PATH, Permission.SUBMIT, routes::uploadArtifact),
        Route.of("GET", ARTIFACT_PATH, Permission.SUBMIT, routes::downloadArtifact),
        Route.of("POST", ARTIFACT_PATH + "/retain", Permission.SUBMIT, routes::retainArtifact),
        Route.of(
            "GET",
            ApiLimits.VERSION_PATH + "/requests/{id}",
            Permission.READ,
            routes::getProgress));
  }

  private Response uploadArtifact(Request request) throws IOException {
    InputStream body = request.openBody(NetworkLimits.MAX_ARTIFACT_BYTES);
    ArtifactUpload upload = awaitResult(service.startUpload(request.getPathParameter()));
    try {
      // The manager writes one part while this thread decrypts the next.
      CompletableFuture<?> write = CompletableFuture.completedFuture(0);
      for (byte[] part = body.readNBytes(PART_BYTES);
          part.length > 0;
          part = body.readNBytes(PART_BYTES)) {
        awaitResult(write);
        write = upload.appendBytes(part);
      }
      awaitResult(write);
      awaitResult(upload.finishUpload());
      return Response.ofJson(Map.of());
    } catch (ZipException e) {
      throw new ApiException(
          ApiException.Code.INVALID, "the request body is not a zlib stream: " + e.getMessage());
    } finally {
      upload.discardUpload();
    }
  }

  private Response downloadArtifact(Request request) {
    ArtifactContent content = awaitResult(service.openArtifact(request.getPathParameter()));
    return new Response(200, "application/java-archive", content.stream(), content.sizeBytes());
  }

  private Response retainArtifact(Request request) throws IOException {
    awaitResult(service.retainArtifact(request.getPathParameter()));
    return Response.ofJson(Map.of());
  }

  private Response getProgress(Request request) throws IOException {
    awaitResult(service.checkLeadership());
    String id = request.getPathParameter();
    return Response.ofJson(
        exchanges
            .findProgress(request.user(), id)
            .orElseThrow(
                () ->
                    new ApiException(
                        ApiException.Code.NOT_FOUND,
                        "no request with id=" + id + " is in progress")));
  }
}
