package io.bumpless.cli.doctor;

import io.bumpless.runtime.Transport;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.ForeignCertificateException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** Checks that a node's credential is from its cluster's certificate authority. */
final class AuthorityCheck {
  /** The first handshake of a node on busy cores takes seconds. */
  private static final int HANDSHAKE_TIMEOUT_MS = 10_000;

  private enum Authority {
    SAME,
    OTHER,
    UNKNOWN
  }

  private AuthorityCheck() {}

  /**
   * Throws if {@code credential} is another cluster's. The files of an earlier release do not name
   * the authority, so the certificates of the other nodes then decide.
   *
   * @return false if there is nothing to compare it with
   */
  static boolean verifyAuthority(ClusterDirectory directory, Member node, Credential credential)
      throws IOException, CertificateException {
    String fingerprint = directory.readAuthorityFingerprint(directory.readCluster());
    if (!fingerprint.isEmpty()) {
      if (!fingerprint.equals(credential.getAuthorityFingerprint())) {
        throw new CertificateException(
            "the credential is from another cluster: authority_sha256=%s, expected %s"
                .formatted(credential.getAuthorityFingerprint(), fingerprint));
      }
      return true;
    }
    SSLContext context = credential.createSslContext(_ -> true);
    List<Authority> authorities =
        directory.readCluster().members().stream()
            .filter(peer -> !peer.name().equals(node.name()))
            .gather(
                Gatherers.mapConcurrent(
                    NodeChecks.MAX_CONCURRENT_CONNECTIONS,
                    peer -> {
                      Authority presented = compareByHandshake(context, peer);
                      return presented == Authority.UNKNOWN
                          ? compareByFile(directory, credential, peer)
                          : presented;
                    }))
            .filter(authority -> authority != Authority.UNKNOWN)
            .toList();
    long otherCount = authorities.stream().filter(Authority.OTHER::equals).count();
    if (2 * otherCount > authorities.size()) {
      throw new CertificateException(
          "the credential is from another cluster: %d of %d other nodes have another authority"
              .formatted(otherCount, authorities.size()));
    }
    return !authorities.isEmpty();
  }

  private static Authority compareByHandshake(SSLContext context, Member peer) {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(peer.host(), peer.port()), NodeChecks.CONNECT_TIMEOUT_MS);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
      socket.getOutputStream().write(Transport.TrafficClass.BULK.ordinal());
      try (SSLSocket secured =
          (SSLSocket)
              context.getSocketFactory().createSocket(socket, peer.host(), peer.port(), true)) {
        secured.startHandshake();
      }
      return Authority.SAME;
    } catch (IOException e) {
      return Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
              .anyMatch(ForeignCertificateException.class::isInstance)
          ? Authority.OTHER
          : Authority.UNKNOWN;
    }
  }

  private static Authority compareByFile(
      ClusterDirectory directory, Credential credential, Member peer) {
    try {
      return directory.readCredential(peer.name()).authority().equals(credential.authority())
          ? Authority.SAME
          : Authority.OTHER;
    } catch (IOException _) {
      return Authority.UNKNOWN;
    }
  }
}
