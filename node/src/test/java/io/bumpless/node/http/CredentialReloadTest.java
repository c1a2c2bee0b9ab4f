package io.bumpless.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.bumpless.client.operator.NoAnswerException;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.node.TestClusters;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CredentialReloadTest {

  @Test
  void runningServerRotatesAndRefusesRevokedClient(@TempDir Path path) throws Exception {
    ClusterDirectory directory = TestClusters.createCluster(path, 1);
    Credential user = directory.readCredential(ClusterDirectory.ADMINISTRATOR);
    try (TestApi api = new TestApi(directory, "manager-0");
        HttpClient openClient =
            HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(user.createSslContext(_ -> true))
                .build()) {
      HttpRequest.Builder request = api.createRequest("GET", "/v1/status", "");
      assertThat(openClient.send(request.build(), BodyHandlers.ofString()).statusCode())
          .isEqualTo(200);

      Credential rotated = directory.issueCredential(api.credential.identity());
      api.credential.reloadFiles();
      assertThat(
              TestApi.sendRequest(user, request).sslSession().orElseThrow().getPeerCertificates())
          .containsExactly(rotated.certificate());

      directory.revokeCertificate(user.certificate().getSerialNumber());
      api.credential.reloadFiles();
      api.manager.calls.clear();
      assertThat(openClient.send(request.build(), BodyHandlers.ofString()).body())
          .contains("is revoked");
      assertThatThrownBy(() -> TestApi.sendRequest(user, request)).isInstanceOf(IOException.class);
      assertThat(api.manager.calls).isEmpty();
    }
  }

  @Test
  @Timeout(60)
  void clientReportsThatItsCertificateIsRefused(@TempDir Path path) throws Exception {
    ClusterDirectory directory = TestClusters.createCluster(path, 1);
    Credential user = directory.readCredential(ClusterDirectory.ADMINISTRATOR);
    directory.revokeCertificate(user.certificate().getSerialNumber());
    try (TestApi _ = new TestApi(directory, "manager-0");
        OperatorClient client =
            new OperatorClient(directory.readCluster(), user, Duration.ofSeconds(1))) {
      // The first handshakes of a JVM on busy cores can outlast the client's timeout.
      Throwable failure;
      do {
        failure = catchThrowable(client::getStatus);
      } while (failure instanceof NoAnswerException);

      assertThat(failure)
          .isInstanceOfSatisfying(
              ApiException.class,
              refusal -> assertThat(refusal.getCode()).isEqualTo(ApiException.Code.FORBIDDEN));
    }
  }
}
