package io.bumpless.node.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsExchange;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ApiException.Code;
import io.bumpless.protocol.http.ApiLimits;
import io.bumpless.protocol.http.RequestProgress;
import io.bumpless.runtime.security.Identity;
import io.bumpless.runtime.transport.TokenBuckets;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates, limits, routes and authorizes each request, and sends its response. */
final class RequestDispatcher implements HttpHandler {
  static final int MAX_CONCURRENT_REQUESTS_PER_CLIENT = 128;

  private static final int REQUESTS_PER_SECOND = 200;
  private static final int BURST_REQUESTS = 400;
  private static final long REQUEST_COST_NS = 1_000_000_000 / REQUESTS_PER_SECOND;
  private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);

  private final List<Route> routes;
  private final X509TrustManager trustManager;
  private final ManagerOrigins origins;
  private final ExchangeTracker exchanges;
  private final TokenBuckets<String> buckets = new TokenBuckets<>(BURST_REQUESTS * REQUEST_COST_NS);
  private final Map<String, Semaphore> permitsByClient = new ConcurrentHashMap<>();

  RequestDispatcher(
      List<Route> routes,
      X509TrustManager trustManager,
      ManagerOrigins origins,
      ExchangeTracker exchanges) {
    this.exchanges = exchanges;
    this.origins = origins;
    this.routes = routes;
    this.trustManager = trustManager;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response;
      try {
        response = admitRequest((HttpsExchange) exchange);
      } catch (ApiException e) {
        response = Response.ofError(e);
      } catch (RuntimeException e) {
        LOG.error("{} {} failed", exchange.getRequestMethod(), exchange.getRequestURI(), e);
        response = Response.ofError(new ApiException(Code.INTERNAL, e.toString()));
      }
      sendResponse(exchange, response);
    }
  }

  private Response admitRequest(HttpsExchange exchange) throws IOException {
    Identity caller = authenticateClient(exchange);
    Semaphore permits =
        permitsByClient.computeIfAbsent(
            caller.name(), _ -> new Semaphore(MAX_CONCURRENT_REQUESTS_PER_CLIENT));
    if (!buckets.tryCharge(caller.name(), REQUEST_COST_NS, System.nanoTime())
        || !permits.tryAcquire()) {
      throw new ApiException(
          Code.RATE_LIMITED,
          "%s exceeds %d requests a second or %d concurrent requests"
              .formatted(caller.name(), REQUESTS_PER_SECOND, MAX_CONCURRENT_REQUESTS_PER_CLIENT));
    }
    try {
      return routeRequest(caller, exchange);
    } finally {
      permits.release();
    }
  }

  /** Runs for each request, because a connection can outlive its certificate. */
  private Identity authenticateClient(HttpsExchange exchange) throws IOException {
    X509Certificate certificate =
        (X509Certificate) exchange.getSSLSession().getPeerCertificates()[0];
    try {
      trustManager.checkClientTrusted(
          new X509Certificate[] {certificate}, certificate.getPublicKey().getAlgorithm());
      return Identity.fromCertificate(certificate);
    } catch (CertificateException e) {
      throw new ApiException(Code.FORBIDDEN, "the client certificate is invalid: " + e);
    }
  }

  private Response routeRequest(Identity caller, HttpExchange exchange) throws IOException {
    String method = exchange.getRequestMethod();
    String path = exchange.getRequestURI().getRawPath();
    for (Route route : routes) {
      Matcher match = route.path().matcher(path);
      if (route.method().equals(method) && match.matches()) {
        if (!route.permission().isGrantedTo(caller.kind())) {
          throw new ApiException(
              Code.FORBIDDEN,
              "%s has a certificate of kind %s, which does not permit %s %s"
                  .formatted(
                      caller.name(), caller.kind().name().toLowerCase(Locale.ROOT), method, path));
        }
        checkContentType(exchange);
        ExchangeTracker.Progress progress = exchanges.getCurrentProgress();
        progress.startWork(
            caller.name(), exchange.getRequestHeaders().getFirst(RequestProgress.ID_HEADER));
        return route
            .handler()
            .handleRequest(
                new Request(
                    caller.name(), exchange, progress.trackBody(exchange.getRequestBody()), match));
      }
    }
    throw new ApiException(
        Code.NOT_FOUND,
        "unknown operation %s %s; this manager serves the API at %s"
            .formatted(method, path, ApiLimits.VERSION_PATH));
  }

  /** Another site can make a browser POST with its user's certificate, but not with this type. */
  private static void checkContentType(HttpExchange exchange) {
    String type = exchange.getRequestHeaders().getFirst("Content-Type");
    if (exchange.getRequestMethod().equals("POST")
        && (type == null || !type.startsWith(Response.JSON_TYPE))) {
      throw new ApiException(
          Code.INVALID, "Content-Type is " + type + "; expected " + Response.JSON_TYPE);
    }
  }

  private void sendResponse(HttpExchange exchange, Response response) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", response.contentType());
    headers.set("Cache-Control", "no-store");
    origins.addHeaders(exchange.getRequestHeaders().getFirst("Origin"), headers);
    headers.set("X-Content-Type-Options", "nosniff");
    ExchangeTracker.Progress progress = exchanges.getCurrentProgress();
    progress.waitForClient();
    try (InputStream body = response.body()) {
      exchange.sendResponseHeaders(response.status(), response.sizeBytes());
      progress.sendBody(body, exchange.getResponseBody());
    }
    // Closing with unread bytes resets the connection, and the client would lose the response.
    progress.trackBody(exchange.getRequestBody()).transferTo(OutputStream.nullOutputStream());
  }
}
