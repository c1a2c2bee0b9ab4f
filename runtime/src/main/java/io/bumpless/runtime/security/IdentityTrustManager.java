package io.bumpless.runtime.security;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts the certificates that the cluster's authority signed directly. A peer is recognized by the
 * {@link Identity} in its certificate and not by its host name, so a node can change its address.
 */
final class IdentityTrustManager extends X509ExtendedTrustManager {
  private final X509Certificate authority;
  private final Predicate<Identity> isAllowed;

  IdentityTrustManager(X509Certificate authority, Predicate<Identity> isAllowed) {
    this.authority = authority;
    this.isAllowed = isAllowed;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkChain(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[] {authority};
  }

  private void checkChain(X509Certificate[] chain) throws CertificateException {
    if (chain.length == 0) {
      throw new CertificateException("the peer sent no certificate");
    }
    try {
      chain[0].verify(authority.getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new CertificateException("the certificate is not from this cluster's authority", e);
    }
    authority.checkValidity();
    chain[0].checkValidity();
    Identity identity = Identity.fromCertificate(chain[0]);
    if (!isAllowed.test(identity)) {
      throw new CertificateException(
          "kind=" + identity.kind() + " name=" + identity.name() + " is not an allowed peer");
    }
  }
}
