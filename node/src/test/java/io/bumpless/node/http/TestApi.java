package io.bumpless.node.http;

import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.ClusterFileStore;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import javax.net.ssl.SSLContext;

/** A real {@link ApiServer} in front of a {@link FakeManager}. */
final class TestApi implements AutoCloseable {
  final FakeManager manager = new FakeManager();
  final Credential credential;
  private final ApiServer server;
  private final Member member;

  TestApi(ClusterDirectory directory, String name) throws IOException {
    member = directory.readCluster().getMember(name);
    credential = directory.readCredential(name);
    server =
        new ApiServer(
            new InetSocketAddress(member.host(), member.httpPort()),
            new ClusterFileStore(
                directory.readCluster(), directory.getClusterFile(), credential, null),
            credential,
            certificates -> certificates,
            manager.createService());
  }

  HttpRequest.Builder createRequest(String method, String path, String body) {
    return HttpRequest.newBuilder(
            URI.create("https://" + member.host() + ":" + member.httpPort() + path))
        .timeout(Duration.ofSeconds(30))
        .header("Content-Type", "application/json")
        .method(method, HttpRequest.BodyPublishers.ofString(body));
  }

  static HttpResponse<String> sendRequest(Credential credential, HttpRequest.Builder request)
      throws IOException {
    return sendRequest(credential.createSslContext(_ -> true), request);
  }

  static HttpResponse<String> sendRequest(SSLContext context, HttpRequest.Builder request)
      throws IOException {
    try (HttpClient client =
        HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).sslContext(context).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    server.close();
  }
}
