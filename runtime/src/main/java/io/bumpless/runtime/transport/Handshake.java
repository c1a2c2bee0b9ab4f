package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.bumpless.protocol.FormatVersions;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.Identity;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/** Establishes who the peer of one connection is: first by its certificate, then by its hello. */
final class Handshake {
  private static final int HELLO_BYTES = Integer.BYTES + Long.BYTES;

  private final Endpoint endpoint;
  private final @Nullable Member dialedMember;
  private final X509Certificate localCertificate;
  private @Nullable X509Certificate peerCertificate;
  private volatile @Nullable Identity peer;
  private volatile @Nullable String peerName;
  private boolean isBetweenNodes;

  /** {@code dialedMember} is null if the peer opens the connection. */
  Handshake(Endpoint endpoint, @Nullable Member dialedMember) {
    this.endpoint = endpoint;
    this.dialedMember = dialedMember;
    localCertificate = endpoint.credential.certificate();
  }

  /** Returns null until the peer is authenticated. Any thread may call it. */
  @Nullable Identity getPeer() {
    return peer;
  }

  /** Returns the role's name for the peer, or null before its hello. Any thread may call it. */
  @Nullable String getPeerName() {
    return peerName;
  }

  boolean isBetweenNodes() {
    return isBetweenNodes;
  }

  boolean isLocalCertificateOutdated() {
    return !localCertificate.equals(endpoint.credential.certificate());
  }

  Identity authenticatePeer(X509Certificate certificate) throws CertificateException {
    // A resumed TLS session bypasses the trust manager.
    endpoint.credential.recheckCertificate(certificate);
    peerCertificate = certificate;
    Identity identity = Identity.fromCertificate(certificate);
    if (dialedMember != null
        && !(identity.kind().isNode() && identity.name().equals(dialedMember.name()))) {
      throw new CertificateException("the peer's certificate has name=" + identity.name());
    }
    peer = identity;
    isBetweenNodes = identity.kind().isNode() && endpoint.identity.kind().isNode();
    return identity;
  }

  /** Throws if the peer's certificate has expired or is revoked. */
  void recheckPeer() throws CertificateException {
    if (peerCertificate != null) {
      endpoint.credential.recheckCertificate(peerCertificate);
    }
  }

  /** Returns this side's hello on a connection that {@code dialer} has opened. */
  ByteBuffer createHello(Identity dialer) {
    return ByteBuffer.allocate(HELLO_BYTES)
        .putInt(getProtocolVersion(dialer))
        .putLong(endpoint.instanceId)
        .flip();
  }

  /** Takes the hello of the authenticated peer, and returns that peer's name. */
  String readHello(ByteBuffer hello) throws ProtocolException {
    Identity identity = requireNonNull(peer);
    checkVersion(identity, hello.getInt());
    endpoint.clientLimits.admitConnection(identity, System.nanoTime());
    // Node names have no slash, so a client cannot be mistaken for a node.
    String name =
        identity.kind().isNode()
            ? identity.name()
            : String.join(
                "/", identity.kind().name(), identity.name(), Long.toHexString(hello.getLong()));
    peerName = name;
    return name;
  }

  private void checkVersion(Identity identity, int peerVersion) throws ProtocolException {
    int version = getProtocolVersion(identity);
    String mismatch =
        peerVersion == version
            ? null
            : "%s has protocol version %d, and %s has version %d"
                .formatted(identity.name(), peerVersion, endpoint.identity.name(), version);
    endpoint.recordVersionMismatch(identity, mismatch);
    if (mismatch != null) {
      throw new ProtocolException(mismatch);
    }
  }

  private int getProtocolVersion(Identity other) {
    return endpoint.identity.kind().isNode() && other.kind().isNode()
        ? FormatVersions.NODE_PROTOCOL
        : FormatVersions.SUBSTATION_PROTOCOL;
  }
}
