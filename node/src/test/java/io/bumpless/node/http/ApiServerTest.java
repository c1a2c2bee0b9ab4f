package io.bumpless.node.http;

import static io.bumpless.node.http.TestApi.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.model.Network;
import io.bumpless.node.TestClusters;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.api.RestoreRequest;
import io.bumpless.protocol.api.RevertRequest;
import io.bumpless.protocol.api.RolloutRequest;
import io.bumpless.protocol.api.Safeguard;
import io.bumpless.protocol.api.SafeguardRequest;
import io.bumpless.protocol.api.SignalRequest;
import io.bumpless.protocol.api.SnapshotQuery;
import io.bumpless.protocol.api.StateImport;
import io.bumpless.protocol.http.ApiJson;
import io.bumpless.protocol.http.ApiLimits;
import io.bumpless.protocol.http.RequestProgress;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.CertificateAuthority;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class ApiServerTest {
  private static final String READERS = "viewer operator approver dispatcher administrator";
  private static final String EMPTY_SHA256 =
      "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";
  private static final Network NETWORK = new Network(FakeManager.TIMING, List.of(), List.of());
  private static final Map<String, Object> BODIES =
      Map.ofEntries(
          Map.entry("/v1/plans", NETWORK),
          Map.entry("/v1/signals/limit", SignalRequest.createUnique("1")),
          Map.entry("/v1/changes", new ChangeRequest("id", NETWORK, null, false, "")),
          Map.entry("/v1/previews", new ChangeRequest("id", NETWORK, null, false, "")),
          Map.entry(
              "/v1/rollouts",
              new RolloutRequest(
                  new ChangeRequest("id", NETWORK, null, false, ""), 1000, List.of(), List.of())),
          Map.entry("/v1/reverts", new RevertRequest("id", "swap", false, "")),
          Map.entry("/v1/state-exports", Map.of("id", 1, "component", "relay")),
          Map.entry("/v1/state-imports", new StateImport(1, 1, 1)),
          Map.entry("/v1/snapshot-queries", new SnapshotQuery(List.of(1), 1)),
          Map.entry("/v1/restores", new RestoreRequest("id", List.of(), List.of())),
          Map.entry("/v1/safeguards", new SafeguardRequest(Safeguard.FREEZE, true, "")));

  @TempDir private Path temporaryDirectory;
  private ClusterDirectory directory;
  private Credential administrator;
  private TestApi api;

  @BeforeEach
  void startServer() throws IOException {
    directory = TestClusters.createCluster(temporaryDirectory, 1);
    administrator = directory.readCredential(ClusterDirectory.ADMINISTRATOR);
    api = new TestApi(directory, "manager-0");
  }

  @AfterEach
  void stopServer() {
    api.close();
  }

  @Test
  void onlyAManagersPageMayReadAcrossOrigins() throws IOException {
    String managerUrl = directory.readCluster().getMember("manager-0").formatHttpUrl();
    for (String origin : List.of(managerUrl, managerUrl + ".invalid", "null")) {
      var response =
          TestApi.sendRequest(
              administrator, api.createRequest("GET", "/v1/status", "").header("Origin", origin));

      assertThat(response.headers().firstValue("Access-Control-Allow-Origin"))
          .isEqualTo(Optional.of(origin).filter(managerUrl::equals));
    }
  }

  @Test
  void authorizesEveryKindForEveryOperation() throws IOException {
    Map<String, String> allowedKinds = new TreeMap<>();
    Stream.of(
            "/",
            "/status.js",
            "/metrics",
            "/v1/status",
            "/v1/managers",
            "/v1/search",
            "/v1/substations/sub-1/timing",
            "/v1/regions/north/substations",
            "/v1/substations/north/timing",
            "/v1/changes",
            "/v1/changes/id",
            "/v1/changes/id/edits",
            "/v1/network",
            "/v1/requests/id",
            "/v1/rollouts",
            "/v1/rollouts/id",
            "/v1/administration",
            "/v1/signals",
            "/v1/signal-values",
            "/v1/network-history",
            "/v1/regions/north/components",
            "/v1/nodes/worker-0/safe-to-stop")
        .forEach(path -> allowedKinds.put("GET " + path, READERS));
    Stream.of(
            "PUT /v1/artifacts/" + EMPTY_SHA256,
            "GET /v1/artifacts/" + EMPTY_SHA256,
            "POST /v1/artifacts/" + EMPTY_SHA256 + "/retain",
            "POST /v1/snapshot-queries",
            "GET /v1/snapshot-content",
            "POST /v1/state-exports",
            "GET /v1/state-exports/1",
            "GET /v1/state-exports/1/content",
            "DELETE /v1/state-exports/1",
            "POST /v1/state-imports",
            "GET /v1/state-imports",
            "GET /v1/cut",
            "GET /v1/audit-record",
            "PUT /v1/state-imports/1/content",
            "GET /v1/state-imports/1/copies",
            "DELETE /v1/state-imports/1",
            "POST /v1/plans",
            "POST /v1/previews",
            "POST /v1/rollouts",
            "POST /v1/changes",
            "POST /v1/reverts")
        .forEach(operation -> allowedKinds.put(operation, "operator administrator"));
    Stream.of(
            "POST /v1/changes/id/commit",
            "POST /v1/changes/id/cancel",
            "POST /v1/rollouts/id/pause",
            "POST /v1/rollouts/id/resume",
            "POST /v1/rollouts/id/cancel")
        .forEach(operation -> allowedKinds.put(operation, "operator approver administrator"));
    Stream.of(
            "PUT /v1/nodes/worker-0/drain",
            "POST /v1/nodes/gateway-0/trust-disk",
            "DELETE /v1/nodes/worker-0/drain",
            "PUT /v1/audit-record",
            "POST /v1/restores",
            "POST /v1/safeguards")
        .forEach(operation -> allowedKinds.put(operation, "administrator"));

    allowedKinds.put("POST /v1/signals/limit", "dispatcher administrator");

    List<Route> routes = new ArrayList<>(OperatorRoutes.createRoutes(api.manager.createService()));
    routes.addAll(StateRoutes.createRoutes(api.manager.createService()));
    for (Route route : routes) {
      assertThat(allowedKinds.keySet())
          .anyMatch(operation -> operation.matches(route.method() + " " + route.path()));
    }
    for (Identity.Kind kind : Identity.Kind.values()) {
      String kindName = kind.name().toLowerCase(Locale.ROOT);
      SSLContext context =
          directory
              .issueCredential(new Identity(kind, "test-" + kindName))
              .createSslContext(_ -> true);
      for (Map.Entry<String, String> operation : allowedKinds.entrySet()) {
        String[] words = operation.getKey().split(" ", -1);
        String body =
            BODIES.containsKey(words[1]) && words[0].equals("POST")
                ? new String(ApiJson.writeValue(BODIES.get(words[1])), StandardCharsets.UTF_8)
                : "";
        boolean isAllowed = operation.getValue().contains(kindName);
        api.manager.calls.clear();

        HttpResponse<String> response =
            sendRequest(
                context,
                api.createRequest(words[0], words[1] + "?worker=worker-0&tick=1", body)
                    .header(RequestProgress.ID_HEADER, "id"));

        assertThat(response.statusCode())
            .as("%s: %s: %s", kind, operation.getKey(), response.body())
            .isEqualTo(isAllowed ? 200 : 403);
        assertThat(isAllowed || api.manager.calls.isEmpty()).isTrue();
      }
    }
  }

  @Test
  void refusesMissingForeignAndExpiredCertificates() throws Exception {
    Identity identity = administrator.identity();
    Credential foreign =
        CertificateAuthority.createAuthority(temporaryDirectory.resolve("other-authority"))
            .issueCredential(identity, temporaryDirectory.resolve("foreign"));
    Credential expired =
        CertificateAuthority.readDirectory(directory.getAuthorityDirectory())
            .issueCredential(
                identity, temporaryDirectory.resolve("expired"), Instant.now().minusSeconds(60));
    TrustManager[] trustManagers = {administrator.createTrustManager(_ -> true)};

    for (Credential credential : Arrays.asList(null, foreign, expired)) {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          credential == null ? null : new KeyManager[] {credential.getKeyManager()},
          trustManagers,
          null);
      assertThatThrownBy(() -> sendRequest(context, api.createRequest("GET", "/v1/status", "")))
          .isInstanceOf(IOException.class);
    }
    assertThat(api.manager.calls).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          POST | /v1/changes                   | {                              | 400 | JSON
          POST | /v1/changes                   | null                           | 400 | expected an object
          POST | /v1/changes                   | {"id": "a"}                    | 400 | network: a value is required
          POST | /v1/plans                     | {"components": [null]}         | 400 | components[0]: a value is required
          POST | /v1/plans                     | {"timing": {}}                 | 400 | timing.rate_hz: a value is required
          POST | /v1/reverts | {"id": "a", "reverted_id": "b", "comment": "", "x": 1} | 400 | x: unknown key
          GET  | /v1/changes?after=9223372036854775808 | ''                     | 400 | expected an integer
          GET  | /v1/changes?after=-1          | ''                             | 400 | expected an integer
          GET  | /v1/changes/a?known_state=odd | ''                             | 400 | unknown change state
          GET  | /v2/status                    | ''                             | 404 | serves the API at /v1
          """)
  void namesTheCauseOfBadInput(
      String method, String path, String body, int expectedStatus, String expectedMessage)
      throws IOException {
    assertRefused(api.createRequest(method, path, body), expectedStatus, expectedMessage);
  }

  @Test
  void acceptsTheLargestSequence() throws IOException {
    sendRequest(
        administrator, api.createRequest("GET", "/v1/changes?limit=1&after=" + Long.MAX_VALUE, ""));
    assertThat(api.manager.calls).containsExactly(List.of("listChanges", Long.MAX_VALUE, 1));
  }

  @Test
  void refusesOversizedBody() throws IOException {
    String body = " ".repeat(ApiLimits.MAX_BODY_BYTES + 1);

    assertRefused(api.createRequest("POST", "/v1/changes", body), 413, "exceeds");
  }

  @Test
  void refusesPostThatAnHtmlFormCanSend() throws IOException {
    assertRefused(
        api.createRequest("POST", "/v1/changes/id/commit", "")
            .setHeader("Content-Type", "text/plain"),
        400,
        "Content-Type");
  }

  @Test
  void reportsClusterMetricsOnlyOnTheLeader() throws IOException {
    HttpRequest.Builder request = api.createRequest("GET", "/metrics", "");

    assertThat(sendRequest(administrator, request).body())
        .contains(
            "bumpless_manager_leader 1.0",
            "bumpless_late_cycles{cause=\"worker-1\"} 40.0",
            "bumpless_node_lateness_seconds{node=\"worker-1\"} 0.003",
            "bumpless_relocations_total 4.0",
            "bumpless_node_slow{node=\"worker-1\"} 1.0",
            "bumpless_phase_seconds_bucket{phase=\"sealing\",le=\"0.001\"} 8",
            "bumpless_phase_seconds_sum{phase=\"sealing\"} 3.0",
            "bumpless_node_problem{kind=\"node_down\",node=\"worker-4\"} 1.0",
            "bumpless_region_problem{kind=\"steps_failing\",region=\"region-1\",subject=\"estimator\"} 2.0",
            "bumpless_component_step_mean_seconds{component=\"estimator\",region=\"region-1\"} 0.002",
            "bumpless_component_metric{component=\"estimator\",metric=\"residual\",region=\"region-1\"} 0.5",
            "bumpless_node_result_history_seconds{node=\"worker-0\",role=\"worker\"} 10.0",
            "bumpless_node_input_history_seconds{node=\"worker-0\",role=\"worker\"} 5.0",
            "bumpless_node_up{node=\"worker-4\",role=\"worker\"} 0.0",
            "bumpless_change_age_seconds{state=\"preparing\"} 5.0",
            "bumpless_region_missed_cycles_total{region=\"<b id=\\\"injected\\\">markup</b>\"} 7.0");
    api.manager.forcedResult =
        () ->
            CompletableFuture.failedFuture(
                new ApiException(ApiException.Code.UNAVAILABLE, "follower"));
    assertThat(sendRequest(administrator, request).body())
        .contains("bumpless_manager_leader 0.0")
        .doesNotContain("bumpless_node_up");
  }

  @Test
  void refusesACompressedBodyThatIsMalformedOrTooLarge() throws IOException {
    ByteArrayOutputStream oversized = new ByteArrayOutputStream();
    try (DeflaterOutputStream stream = new DeflaterOutputStream(oversized)) {
      stream.write(new byte[ApiLimits.MAX_INFLATED_JSON_BYTES + 1]);
    }

    assertRefused(createEncodedPost("deflate", oversized.toByteArray()), 413, "exceeds");
    assertRefused(createEncodedPost("deflate", new byte[9]), 400, "not a zlib stream");
    assertRefused(createEncodedPost("br", new byte[9]), 400, "Content-Encoding is br");
  }

  private HttpRequest.Builder createEncodedPost(String encoding, byte[] body) {
    return api.createRequest("POST", "/v1/changes", "")
        .header("Content-Encoding", encoding)
        .POST(HttpRequest.BodyPublishers.ofByteArray(body));
  }

  private void assertRefused(
      HttpRequest.Builder request, int expectedStatus, String expectedMessage) throws IOException {
    HttpResponse<String> response = sendRequest(administrator, request);

    assertThat(response.body()).contains(expectedMessage);
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(api.manager.calls).isEmpty();
  }
}
