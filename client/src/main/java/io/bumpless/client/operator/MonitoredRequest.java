package io.bumpless.client.operator;

import io.bumpless.protocol.http.ApiJson;
import io.bumpless.protocol.http.ApiLimits;
import io.bumpless.protocol.http.RequestProgress;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request that times out only without progress. Socket buffers hide how far an upload is,
 * and nothing arrives while the leader works, so it asks the leader on a second connection.
 */
final class MonitoredRequest {
  private static final long CHECK_INTERVAL_MS = 100;
  private static final Duration MAX_PROBE_INTERVAL = Duration.ofSeconds(2);

  private final HttpClient httpClient;
  private final HttpRequest request;
  private final URI progressUri;
  private final ByteArrayOutputStream responseBody = new ByteArrayOutputStream();
  private @Nullable CompletableFuture<HttpResponse<byte[]>> probe;
  private long reportedBytes;

  record Response(int status, byte[] body) {}

  MonitoredRequest(HttpClient httpClient, HttpRequest.Builder builder) {
    this.httpClient = httpClient;
    String id = Long.toHexString(ThreadLocalRandom.current().nextLong());
    request = builder.header(RequestProgress.ID_HEADER, id).build();
    progressUri = request.uri().resolve(ApiLimits.VERSION_PATH + "/requests/" + id);
  }

  /** Throws an {@link HttpTimeoutException} if probes show no progress for {@code stallTimeout}. */
  Response sendRequest(Duration stallTimeout) throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<Void>> response =
        httpClient.sendAsync(
            request, HttpResponse.BodyHandlers.ofByteArrayConsumer(this::appendPart));
    long probeDelayNs = Math.min(stallTimeout.toNanos() / 2, MAX_PROBE_INTERVAL.toNanos());
    long lastProgressNs = System.nanoTime();
    int receivedBytes = 0;
    try {
      while (true) {
        try {
          return new Response(
              response.get(CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS).statusCode(),
              responseBody.toByteArray());
        } catch (TimeoutException _) {
          if (responseBody.size() > receivedBytes || checkProbe()) {
            receivedBytes = responseBody.size();
            lastProgressNs = System.nanoTime();
          }
        }
        long silenceNs = System.nanoTime() - lastProgressNs;
        // A probe may need a handshake, so it gets the whole timeout.
        if (silenceNs >= probeDelayNs + stallTimeout.toNanos()) {
          throw new HttpTimeoutException(
              "no response within " + TimeUnit.NANOSECONDS.toMillis(silenceNs) + " ms");
        }
        if (probe == null && silenceNs >= probeDelayNs) {
          probe =
              httpClient.sendAsync(
                  HttpRequest.newBuilder(progressUri).build(),
                  HttpResponse.BodyHandlers.ofByteArray());
        }
      }
    } catch (ExecutionException e) {
      throw new IOException(request.uri().getAuthority() + ": " + e.getCause(), e);
    } finally {
      response.cancel(true);
      if (probe != null) {
        probe.cancel(true);
      }
    }
  }

  private void appendPart(Optional<byte[]> part) {
    part.ifPresent(responseBody::writeBytes);
  }

  /** Returns true if a probe has ended, and shows that the leader works or the bodies move. */
  private boolean checkProbe() throws IOException {
    if (probe == null || !probe.isDone()) {
      return false;
    }
    HttpResponse<byte[]> answer = probe.isCompletedExceptionally() ? null : probe.join();
    probe = null;
    if (answer == null || answer.statusCode() != 200) {
      return false;
    }
    RequestProgress progress = ApiJson.readResponse(answer.body(), RequestProgress.class);
    boolean hasMoved = progress.transferredBytes() > reportedBytes;
    reportedBytes = progress.transferredBytes();
    return hasMoved || progress.isWorking();
  }
}
