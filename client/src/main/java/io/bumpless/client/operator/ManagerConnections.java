package io.bumpless.client.operator;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ApiException.Code;
import io.bumpless.protocol.http.ApiJson;
import io.bumpless.protocol.http.ApiLimits;
import io.bumpless.protocol.http.ErrorResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends an idempotent request to the manager leader, and repeats it until one answers. A paused or
 * partitioned manager gives no error, so an attempt ends after a short time without progress, which
 * doubles for a leader that exceeds it twice.
 */
final class ManagerConnections implements AutoCloseable {
  private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_TIMEOUT_DOUBLINGS = 3;

  /** A large body may fill its link, and costs more to repeat, so it lengthens the timeout. */
  private static final long BODY_BYTES_PER_MS = 100;

  private static final long MAX_BODY_ALLOWANCE_MS = 10_000;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  /** A follower reads a whole body before it names the leader, so a small request asks first. */
  private static final int MAX_BODY_BYTES_WITHOUT_LEADER = 256 * 1024;

  /** Compressing a network takes less time than encrypting and decrypting it uncompressed. */
  private static final int MIN_COMPRESSED_JSON_BYTES = 64 * 1024;

  /** The JDK names a peer's TLS alert only in the message of its exception. */
  private static final String CERTIFICATE_ALERT = "Received fatal alert: certificate_";

  private final Map<String, URI> managerUris;
  private final List<String> managerNames;
  private final Duration retryTimeout;
  private final HttpClient httpClient;
  private volatile @Nullable String knownLeader;

  /** A request, for which the manager may take {@code serverTime} before it responds. */
  record Call(String method, String path, String contentType, byte[] body, Duration serverTime) {
    private static final String JSON_TYPE = "application/json";

    static Call createEmpty(String method, String path, Duration serverTime) {
      return new Call(method, path, JSON_TYPE, new byte[0], serverTime);
    }

    static Call createPost(String path, Object body, Duration serverTime) throws IOException {
      return new Call("POST", path, JSON_TYPE, ApiJson.writeValue(body), serverTime);
    }
  }

  ManagerConnections(Map<String, URI> managerUris, SSLContext sslContext, Duration retryTimeout) {
    this.managerUris = managerUris;
    this.retryTimeout = retryTimeout;
    managerNames = List.copyOf(managerUris.keySet());
    httpClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(sslContext)
            .build();
  }

  Optional<String> getKnownLeader() {
    return Optional.ofNullable(knownLeader);
  }

  /** Returns the body of the leader's successful response. */
  byte[] sendCall(Call call) throws IOException {
    if (knownLeader == null && call.body().length > MAX_BODY_BYTES_WITHOUT_LEADER) {
      sendCall(Call.createEmpty("GET", "/changes?limit=1", Duration.ZERO));
    }
    // The retry timeout starts after the first round, which a large transfer can make long.
    OptionalLong firstFailureNs = OptionalLong.empty();
    Map<String, Integer> timeoutCounts = new HashMap<>();
    Map<String, String> lastFailures = new TreeMap<>();
    Set<String> rejectingManagers = new TreeSet<>();
    while (true) {
      // One round asks each manager once, and the newest known leader first.
      List<String> untried = new ArrayList<>(managerNames);
      untried.sort(Comparator.comparing(name -> timeoutCounts.getOrDefault(name, 0)));
      while (!untried.isEmpty()) {
        String manager = untried.remove(Math.max(0, untried.indexOf(knownLeader)));
        try {
          return sendToManager(manager, call, timeoutCounts.getOrDefault(manager, 0));
        } catch (InterruptedIOException e) {
          throw e;
        } catch (IOException e) {
          timeoutCounts.merge(manager, e instanceof HttpTimeoutException ? 1 : 0, Integer::sum);
          String failure = String.valueOf(e.getMessage());
          lastFailures.put(manager, failure);
          // A reset can overtake the alert, so only an HTTP response withdraws a rejection.
          if (failure.contains(CERTIFICATE_ALERT)) {
            rejectingManagers.add(manager);
          } else if (e.getCause() == null && !(e instanceof HttpTimeoutException)) {
            rejectingManagers.remove(manager);
          }
        }
      }
      if (firstFailureNs.isEmpty()) {
        firstFailureNs = OptionalLong.of(System.nanoTime());
      }
      if (Duration.ofNanos(System.nanoTime() - firstFailureNs.getAsLong()).compareTo(retryTimeout)
          >= 0) {
        if (2 * rejectingManagers.size() > managerNames.size()) {
          throw new ApiException(
              Code.FORBIDDEN,
              rejectingManagers
                  + " refused the client certificate, which is revoked or has expired");
        }
        throw new NoAnswerException(
            describeFailures(
                "no manager leader answered within " + retryTimeout.toSeconds() + " s",
                lastFailures));
      }
      sleep(RETRY_INTERVAL);
    }
  }

  /** Sends {@code call} once to each manager. Returns the successful responses, at least one. */
  Map<String, byte[]> sendToAll(Call call) throws IOException {
    Map<String, byte[]> bodiesByManager = new LinkedHashMap<>();
    Map<String, String> failures = new TreeMap<>();
    for (String manager : managerNames) {
      try {
        bodiesByManager.put(manager, sendToManager(manager, call, 0));
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        failures.put(manager, e.toString());
      }
    }
    knownLeader = null;
    if (bodiesByManager.isEmpty()) {
      throw new NoAnswerException(describeFailures("no manager answered", failures));
    }
    return bodiesByManager;
  }

  <T> T getJson(String path, Duration serverTime, Class<T> type) throws IOException {
    return ApiJson.readResponse(sendCall(Call.createEmpty("GET", path, serverTime)), type);
  }

  <T> T postJson(String path, Object body, Duration serverTime, Class<T> type) throws IOException {
    return ApiJson.readResponse(sendCall(Call.createPost(path, body, serverTime)), type);
  }

  static void sleep(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw convertInterruption();
    }
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private byte[] sendToManager(String manager, Call call, int timeoutCount) throws IOException {
    // Only a leader can be slow because it works on the request.
    int doublings =
        manager.equals(knownLeader) ? Math.min(timeoutCount / 2, MAX_TIMEOUT_DOUBLINGS) : 0;
    Duration timeout =
        INITIAL_TIMEOUT
            .plusMillis(Math.min(call.body().length / BODY_BYTES_PER_MS, MAX_BODY_ALLOWANCE_MS))
            .multipliedBy(1L << doublings)
            .plus(call.serverTime());
    MonitoredRequest.Response response = exchangeRequest(manager, call, timeout);
    if (response.status() == 200) {
      knownLeader = manager;
      return response.body();
    }
    ErrorResponse error = ApiJson.readResponse(response.body(), ErrorResponse.class);
    if (error.leader() != null && managerUris.containsKey(error.leader())) {
      knownLeader = error.leader();
    }
    if (error.code() == Code.UNAVAILABLE || error.code() == Code.RATE_LIMITED) {
      throw new IOException(error.message());
    }
    throw new ApiException(error.code(), error.message());
  }

  private MonitoredRequest.Response exchangeRequest(String manager, Call call, Duration timeout)
      throws IOException {
    URI uri =
        requireNonNull(managerUris.get(manager)).resolve(ApiLimits.VERSION_PATH + call.path());
    try {
      return new MonitoredRequest(httpClient, createRequest(uri, call)).sendRequest(timeout);
    } catch (InterruptedException e) {
      throw convertInterruption();
    }
  }

  private static HttpRequest.Builder createRequest(URI uri, Call call) throws IOException {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(uri).header("Content-Type", call.contentType());
    byte[] body = call.body();
    if (body.length >= MIN_COMPRESSED_JSON_BYTES && call.contentType().equals(Call.JSON_TYPE)) {
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
          DeflaterOutputStream stream = new DeflaterOutputStream(compressed, deflater)) {
        stream.write(body);
      }
      body = compressed.toByteArray();
      builder.header("Content-Encoding", "deflate");
    }
    return builder.method(call.method(), HttpRequest.BodyPublishers.ofByteArray(body));
  }

  private static String describeFailures(String summary, Map<String, String> lastFailures) {
    StringBuilder message = new StringBuilder(summary);
    lastFailures.forEach((name, cause) -> message.append("\n  " + name + ": " + cause));
    return message.toString();
  }

  private static InterruptedIOException convertInterruption() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for a manager");
  }
}
