package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.node.TestClusters;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.CertificateAuthority;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import io.bumpless.runtime.security.Identity.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.client.RaftClientConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.retry.RetryPolicies;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftPortTest {
  private ClusterDirectory directory;
  private Credential serverCredential;
  private RaftServer server;

  @BeforeEach
  void startServer(@TempDir Path path) throws IOException {
    directory = TestClusters.createCluster(path, 1);
    Cluster cluster = directory.readCluster();
    serverCredential = directory.readCredential(cluster.members().getFirst().name());
    var adapter = new StateMachineAdapter(null, _ -> {}, () -> {});
    server =
        RatisSettings.createBuilder(
                cluster,
                new PeerResolverProvider(cluster::getMember),
                serverCredential,
                path.resolve("raft"),
                new DurabilityInterceptor(adapter))
            .setStateMachine(adapter)
            .build();
    server.start();
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void servesOnlyValidManagerCertificates(@TempDir Path foreignPath) throws IOException {
    Identity manager = new Identity(Kind.MANAGER, "manager-0");
    Credential valid = directory.issueCredential(manager);
    List<Credential> refused = new ArrayList<>();
    refused.add(directory.issueCredential(manager, Duration.ofMinutes(-1)));
    for (Kind kind : Kind.values()) {
      String name = kind == Kind.MANAGER ? "unlisted" : manager.name();
      refused.add(directory.issueCredential(new Identity(kind, name)));
    }
    // It trusts this cluster's authority, so that the refusal is the server's.
    Path foreign = foreignPath.resolve("peer");
    CertificateAuthority.createAuthority(foreignPath.resolve("authority"))
        .issueCredential(manager, foreign);
    Files.write(
        foreign.resolve("authority.pem"),
        Files.readAllBytes(directory.getAuthorityDirectory().resolve("certificate.pem")));
    refused.add(Credential.readDirectory(foreign));
    refused.add(null);

    for (Credential credential : refused) {
      try (RaftClient client = createClient(credential)) {
        assertThatThrownBy(() -> listGroups(client), "credential %d", refused.indexOf(credential))
            .isInstanceOf(StatusRuntimeException.class)
            .hasMessageNotContaining("DEADLINE_EXCEEDED");
      }
    }
    try (RaftClient client = createClient(valid)) {
      assertThat(listGroups(client)).containsExactly(RatisSettings.GROUP_ID);
      directory.revokeCertificate(valid.certificate().getSerialNumber());
      serverCredential.reloadFiles();
      assertThatThrownBy(() -> listGroups(client))
          .isInstanceOf(StatusRuntimeException.class)
          .hasMessageNotContaining("DEADLINE_EXCEEDED");
    }
  }

  private List<RaftGroupId> listGroups(RaftClient client) throws IOException {
    return client.getGroupManagementApi(server.getId()).list().getGroupIds();
  }

  private RaftClient createClient(Credential credential) throws IOException {
    Parameters parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(
        parameters,
        new GrpcTlsConfig(
            credential == null ? null : credential.getKeyManager(),
            serverCredential.createTrustManager(_ -> true),
            credential != null));
    RaftProperties properties = new RaftProperties();
    RaftClientConfigKeys.Rpc.setRequestTimeout(properties, TimeDuration.ONE_MINUTE);
    return RaftClient.newBuilder()
        .setRaftGroup(server.getDivision(RatisSettings.GROUP_ID).getGroup())
        .setProperties(properties)
        .setParameters(parameters)
        .setRetryPolicy(RetryPolicies.noRetry())
        .build();
  }
}
