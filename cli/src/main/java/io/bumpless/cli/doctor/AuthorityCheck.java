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

  /** {@code isRemote} is true if a node of another host presented the authority in a handshake. */
  private record Comparison(Authority authority, boolean isRemote) {}

  private AuthorityCheck() {}

  /**
   * Throws if {@code credential} is another cluster's. The files of an earlier release do not name
   * the authority, so the certificates of the other nodes then decide.
   *
   * @return false if nothing confirms it. The credentials of one host are copied together, so they
   *     confirm each other only if the cluster has no other host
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
    List<Member> members = directory.readCluster().members();
    List<Comparison> comparisons =
        members.stream()
            .filter(peer -> !peer.name().equals(node.name()))
            .gather(
                Gatherers.mapConcurrent(
                    NodeChecks.MAX_CONCURRENT_CONNECTIONS,
                    peer -> {
                      Authority presented = compareByHandshake(context, peer);
                      return presented == Authority.UNKNOWN
                          ? new Comparison(compareByFile(directory, credential, peer), false)
                          : new Comparison(presented, !peer.host().equals(node.host()));
                    }))
            .filter(comparison -> comparison.authority() != Authority.UNKNOWN)
            .toList();
    long otherCount = countOthers(comparisons);
    if (2 * otherCount > comparisons.size()) {
      throw new CertificateException(
          "the credential is from another cluster: %d of %d other nodes have another authority"
              .formatted(otherCount, comparisons.size()));
    }
    boolean isSingleHost = members.stream().allMatch(peer -> peer.host().equals(node.host()));
    List<Comparison> independent =
        comparisons.stream().filter(comparison -> isSingleHost || comparison.isRemote()).toList();
    return !independent.isEmpty() && 2 * countOthers(independent) <= independent.size();
  }

  private static long countOthers(List<Comparison> comparisons) {
    return comparisons.stream().map(Comparison::authority).filter(Authority.OTHER::equals).count();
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
