package io.bumpless.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.client.operator.OperatorClient;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.SubstationSpec;
import io.bumpless.node.TestClusters;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ApiException.Code;
import io.bumpless.protocol.api.ChangeRequest;
import io.bumpless.protocol.http.ApiJson;
import io.bumpless.protocol.http.ApiLimits;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatorClientTest {
  private static final ComponentDefinition DEFINITION =
      new ComponentDefinition(
          "relay",
          "probe",
          null,
          "2",
          List.of("sub"),
          List.of(),
          5,
          new TreeMap<>(Map.of("state_bytes", "8")),
          ComponentDefinition.FailedInputPolicy.FAIL,
          false);
  private static final ChangeRequest REQUEST =
      new ChangeRequest(
          "swap",
          new Network(
              FakeManager.TIMING,
              List.of(new SubstationSpec("sub", "relay", null)),
              List.of(new ComponentSpec(DEFINITION, 3, List.of()))),
          null,
          false,
          "upgrade");

  private final List<TestApi> apis = new ArrayList<>();
  private ClusterDirectory directory;
  private OperatorClient client;

  @BeforeEach
  void startServers(@TempDir Path temporaryDirectory) throws IOException {
    directory = TestClusters.createCluster(temporaryDirectory, 3);
    for (Member member : directory.readCluster().members()) {
      apis.add(new TestApi(directory, member.name()));
    }
    client = createClient(Duration.ofSeconds(60));
  }

  @AfterEach
  void stopServers() {
    client.close();
    apis.forEach(TestApi::close);
  }

  @Test
  void refusesManagersThatTheClusterFileHasReplaced() throws IOException {
    List<Member> replacements = new ArrayList<>();
    for (Member old : directory.readCluster().members()) {
      replacements.add(
          new Member(
              old.name(),
              old.role(),
              old.zone(),
              0,
              old.host(),
              old.port(),
              old.raftPort(),
              old.httpPort(),
              1,
              List.of(directory.readCredential(old.name()).certificate().getSerialNumber())));
    }

    try (OperatorClient updated =
        new OperatorClient(
            new Cluster(replacements, List.of()),
            directory.readCredential(ClusterDirectory.ADMINISTRATOR),
            Duration.ofSeconds(3))) {
      assertThatThrownBy(updated::getStatus).isInstanceOfAny(IOException.class, ApiException.class);
    }
  }

  @Test
  void sendsARequestOnceWhileTheLeaderReportsThatItWorks() {
    FakeManager leader = apis.getFirst().manager;
    CompletableFuture<Object> answer = new CompletableFuture<>();
    AtomicInteger callCount = new AtomicInteger();
    // Five probes take longer than the timeout of a plan.
    leader.forcedResult =
        () -> {
          if (callCount.incrementAndGet() == 6) {
            answer.completeExceptionally(new ApiException(Code.CONFLICT, "the late answer"));
          }
          return callCount.get() == 1 ? answer : CompletableFuture.completedFuture(true);
        };

    assertThatThrownBy(() -> client.planChange(REQUEST.network())).hasMessage("the late answer");

    assertThat(leader.calls).map(List::getFirst).containsOnlyOnce("planChange");
  }

  @Test
  void uploadsNoJarThatTheLeaderHas() throws IOException {
    client.uploadArtifact("sha", new byte[1]);

    assertThat(apis)
        .flatMap(api -> api.manager.calls)
        .contains(List.of("retainArtifact", "sha"))
        .doesNotContain(List.of("startUpload", "sha"));
  }

  @Test
  void followsTheLeaderHint() throws IOException {
    forceError(0, new ApiException(Code.UNAVAILABLE, "not the leader", "manager-2"));
    forceError(1, new ApiException(Code.UNAVAILABLE, "not the leader", "manager-2"));

    assertThat(client.getStatus()).isEqualTo(FakeManager.createStatus());
    assertThat(client.getKnownLeader()).contains("manager-2");
  }

  @Test
  void repeatsTheSameSubmissionPastSilentAndDeadManagers() throws IOException {
    apis.get(0).manager.forcedResult = CompletableFuture::new;
    apis.get(1).close();

    assertThat(client.submitChange(REQUEST).id()).isEqualTo("swap");
    assertThat(apis.get(2).manager.calls)
        .containsOnly(List.of("submitChange", "administrator", REQUEST.withDefaultSource()));
  }

  @Test
  void sendsALargeBodyOnlyToTheLeader() throws IOException {
    forceError(0, new ApiException(Code.UNAVAILABLE, "not the leader", "manager-2"));

    client.submitChange(
        new ChangeRequest("large", REQUEST.network(), null, false, "x".repeat(300_000)));

    assertThat(apis.get(0).manager.calls).noneMatch(call -> call.contains("submitChange"));
    assertThat(apis.stream().flatMap(api -> api.manager.calls.stream()))
        .anyMatch(call -> call.contains("submitChange"));
  }

  @Test
  void submitsTheLargestValidNetwork() throws IOException {
    List<ComponentSpec> components =
        IntStream.range(0, 100_000)
            .mapToObj(
                index ->
                    new ComponentSpec(
                        new ComponentDefinition(
                            "relay-" + index,
                            "probe",
                            null,
                            "2",
                            List.of("sub"),
                            List.of(),
                            5,
                            DEFINITION.params(),
                            DEFINITION.onFailedInput(),
                            false),
                        3,
                        List.of()))
            .toList();
    Network network = new Network(FakeManager.TIMING, REQUEST.network().substations(), components);
    ChangeRequest request = new ChangeRequest("largest", network, null, false, "");
    assertThat(ApiJson.writeValue(request).length).isGreaterThan(ApiLimits.MAX_BODY_BYTES);

    client.submitChange(request);

    List<Object> expectedCall =
        List.of("submitChange", "administrator", request.withDefaultSource());
    assertThat(apis.stream().anyMatch(api -> api.manager.calls.contains(expectedCall))).isTrue();
  }

  @Test
  void keepsReservedCharactersOfAnId() throws IOException {
    client.cancelChange("a/b c+d?%é");

    assertThat(apis.stream().flatMap(api -> api.manager.calls.stream()))
        .containsOnly(List.of("cancelChange", "administrator", "a/b c+d?%é"));
  }

  @Test
  void throwsTheRejectionOfTheLeader() {
    IntStream.range(0, 3)
        .forEach(index -> forceError(index, new ApiException(Code.CONFLICT, "already committed")));

    assertThatThrownBy(() -> client.cancelChange("swap"))
        .isInstanceOf(ApiException.class)
        .hasMessage("already committed");
  }

  @Test
  void namesEachManagerAfterTheRetryTimeout() throws IOException {
    IntStream.range(0, 3)
        .forEach(index -> forceError(index, new ApiException(Code.UNAVAILABLE, "no leader")));

    try (OperatorClient singleRoundClient = createClient(Duration.ZERO)) {
      assertThatThrownBy(singleRoundClient::getStatus)
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll("manager-0", "manager-1", "manager-2");
    }
  }

  private OperatorClient createClient(Duration retryTimeout) throws IOException {
    return new OperatorClient(
        directory.readCluster(),
        directory.readCredential(ClusterDirectory.ADMINISTRATOR),
        retryTimeout);
  }

  private void forceError(int managerIndex, ApiException error) {
    apis.get(managerIndex).manager.forcedResult = () -> CompletableFuture.failedFuture(error);
  }
}
