package io.bumpless.node.http;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.Renewals;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterFileStore;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/**
 * A manager's HTTPS endpoint: the operator API, the metrics and the status page. It uses the JDK's
 * server, which starts fastest; see journal/http-server.md.
 */
public final class ApiServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 1024;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

  /** Without the optimizing compiler, the JDK's ChaCha20 is 3.5 times as fast as its AES-GCM. */
  private static final List<String> CIPHER_SUITES =
      List.of("TLS_CHACHA20_POLY1305_SHA256", "TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384");

  static {
    // The JDK's server takes these settings only as system properties.
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final HttpsServer server;
  private final ManagerOrigins origins;
  private final ExchangeTracker exchanges = new ExchangeTracker(STALL_TIMEOUT);

  /** Starts to listen at {@code address}. */
  public ApiServer(
      InetSocketAddress address,
      ClusterFileStore store,
      Credential credential,
      UnaryOperator<Renewals> renewalRelay,
      OperatorService service)
      throws IOException {
    origins = new ManagerOrigins(store.getCluster());
    List<Route> routes = new ArrayList<>(OperatorRoutes.createRoutes(service));
    routes.addAll(TransferRoutes.createRoutes(service, exchanges));
    routes.addAll(StateRoutes.createRoutes(service));
    routes.addAll(StatusPage.createRoutes(origins));
    routes.add(ClusterFileRoutes.createRoute(store));
    routes.add(ClusterFileRoutes.createRenewalRoute(renewalRelay));
    routes.add(Metrics.createRoute(service, credential));
    // Every certificate of the cluster may connect, so that a refusal can state its cause.
    SSLContext sslContext = credential.createSslContext(_ -> true);
    RequestDispatcher dispatcher =
        new RequestDispatcher(routes, credential.createTrustManager(_ -> true), origins, exchanges);
    server = HttpsServer.create(address, MAX_CONNECTIONS, "/", dispatcher);
    server.setExecutor(exchanges);
    server.setHttpsConfigurator(
        new HttpsConfigurator(sslContext) {
          @Override
          public void configure(HttpsParameters connection) {
            SSLParameters parameters = sslContext.getDefaultSSLParameters();
            parameters.setProtocols(new String[] {"TLSv1.3"});
            parameters.setCipherSuites(CIPHER_SUITES.toArray(String[]::new));
            parameters.setUseCipherSuitesOrder(true);
            parameters.setNeedClientAuth(true);
            connection.setSSLParameters(parameters);
          }
        });
    server.start();
  }

  public void updateCluster(Cluster cluster) {
    origins.updateCluster(cluster);
  }

  @Override
  public void close() {
    server.stop(0);
    exchanges.close();
  }
}
