package io.bumpless.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.node.TestClusters;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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
}
