package io.bumpless.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.bumpless.node.TestClusters;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Renders the page in headless Chromium, and leaves a screenshot in {@code target/}. The browser
 * goes through a loopback proxy, which holds the viewer's certificate.
 */
class StatusPageTest {

  @TempDir private Path temporaryDirectory;
  private TestApi api;
  private HttpServer proxy;

  @BeforeEach
  void startServers() throws IOException {
    ClusterDirectory directory = TestClusters.createCluster(temporaryDirectory, 1);
    Credential viewer = directory.issueCredential(new Identity(Identity.Kind.VIEWER, "viewer"));
    api = new TestApi(directory, "manager-0");
    proxy =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> forwardRequest(exchange, viewer));
    proxy.start();
  }

  @AfterEach
  void stopServers() {
    proxy.stop(0);
    api.close();
  }

  @Test
  void showsTheClusterWithMarkupAsText() throws Exception {
    String page = renderPage("status-page.png");

    assertThat(page)
        .contains(
            "400 substations · 2420 components", "worker-4 down", "512 of 2048 MiB", "now: 9.0 ms")
        .contains("Components of &lt;b id=", "version &lt;b id=", "stage-5-19")
        .doesNotContain(FakeManager.MARKUP, "out of date");
    assertThat(page.split("<g>", -1)).hasSize(121 + 1);
  }

  @Test
  void namesTheLeaderOnAFollower() throws Exception {
    ApiException error = new ApiException(ApiException.Code.UNAVAILABLE, "follower", "manager-2");
    api.manager.forcedResult = () -> CompletableFuture.failedFuture(error);

    assertThat(renderPage("status-page-follower.png"))
        .contains("out of date: open this page on the leader, manager-2");
  }

  private String renderPage(String screenshotName) throws IOException, InterruptedException {
    String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
    Process browser =
        new ProcessBuilder("../scripts/render-page", url, "target/" + screenshotName).start();
    String page = browser.inputReader(StandardCharsets.UTF_8).readAllAsString();
    assumeTrue(browser.waitFor() != 127, "chromium is not on the PATH");
    return page;
  }

  private void forwardRequest(HttpExchange exchange, Credential viewer) throws IOException {
    try (exchange) {
      HttpResponse<String> response =
          TestApi.sendRequest(
              viewer, api.createRequest("GET", exchange.getRequestURI().getRawPath(), ""));
      byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().putAll(response.headers().map());
      exchange.sendResponseHeaders(response.statusCode(), body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
