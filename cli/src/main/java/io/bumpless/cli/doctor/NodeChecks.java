package io.bumpless.cli.doctor;

import io.bumpless.cli.doctor.Finding.Level;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.ListenAddress;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Checks the certificates and ports of a cluster's nodes. */
public final class NodeChecks {
  static final int CONNECT_TIMEOUT_MS = 2000;
  static final int MAX_CONCURRENT_CONNECTIONS = 256;

  private NodeChecks() {}

  /** Returns true if the host of {@code node} is an address of this machine. */
  static boolean isLocal(Member node) {
    return findBindFailure(node.host(), 0).isEmpty();
  }

  static Finding checkAddress(Member node, boolean hasRemotePeers) throws IOException {
    InetAddress address = ListenAddress.resolveHost(node.host());
    String detail = "listens on " + address.getHostAddress();
    return hasRemotePeers && address.isLoopbackAddress()
        ? new Finding(
            Level.ERROR,
            node.name() + " address",
            detail
                + ", which other machines cannot reach; correct "
                + node.host()
                + " in /etc/hosts or the inventory")
        : new Finding(Level.OK, node.name() + " address", detail);
  }

  static Finding checkCertificate(ClusterDirectory directory, Member node) {
    String check = node.name() + " certificate";
    Identity expected = new Identity(Identity.Kind.fromRole(node.role()), node.name());
    try {
      Credential credential = directory.readCredential(node.name());
      boolean isConfirmed = AuthorityCheck.verifyAuthority(directory, node, credential);
      credential.addRevocations(node.revokedSerials());
      X509Certificate certificate = credential.certificate();
      credential
          .createTrustManager(expected::equals)
          .checkClientTrusted(
              new X509Certificate[] {certificate}, certificate.getPublicKey().getAlgorithm());
      Instant expiry = certificate.getNotAfter().toInstant();
      return new Finding(
          isConfirmed && expiry.isAfter(Instant.now().plus(Credential.EXPIRY_WARNING_TIME))
              ? Level.OK
              : Level.WARNING,
          check,
          "expires "
              + expiry
              + (isConfirmed
                  ? ""
                  : "; its cluster is unconfirmed until a node of another host confirms it"));
    } catch (IOException | CertificateException e) {
      return new Finding(Level.ERROR, check, e.toString());
    }
  }

  static Finding checkPorts(Member node, boolean isRunning) {
    String check = node.name() + " ports";
    if (isRunning) {
      return new Finding(Level.OK, check, "the node is running");
    }
    return node.getPorts().stream()
        .flatMap(port -> findBindFailure(node.host(), port).stream())
        .findFirst()
        .map(failure -> new Finding(Level.ERROR, check, failure))
        .orElse(new Finding(Level.OK, check, "free"));
  }

  static Finding checkPeers(List<Member> nodes) {
    List<String> unreachable =
        nodes.stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_CONNECTIONS, node -> Map.entry(node.name(), isReachable(node))))
            .filter(result -> !result.getValue())
            .map(Map.Entry::getKey)
            .toList();
    return unreachable.isEmpty()
        ? new Finding(Level.OK, "peers", "all " + nodes.size() + " nodes accept connections")
        : new Finding(Level.WARNING, "peers", "no connection to " + String.join(", ", unreachable));
  }

  /** Returns true if the port of {@code node} accepts a connection. */
  public static boolean isReachable(Member node) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static Optional<String> findBindFailure(String host, int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(ListenAddress.resolveHost(host), port));
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("cannot listen on " + host + ":" + port + ": " + e.getMessage());
    }
  }
}
