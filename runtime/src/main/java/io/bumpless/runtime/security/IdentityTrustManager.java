package io.bumpless.runtime.security;

import java.net.Socket;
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
  private final Credential credential;
  private final Predicate<Identity> isAllowed;

  IdentityTrustManager(Credential credential, Predicate<Identity> isAllowed) {
    this.credential = credential;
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
    return new X509Certificate[] {credential.authority()};
  }

  private void checkChain(X509Certificate[] chain) throws CertificateException {
    if (chain.length == 0) {
      throw new CertificateException("the peer sent no certificate");
    }
    credential.verifyCertificate(chain[0]);
    Identity identity = Identity.fromCertificate(chain[0]);
    if (!isAllowed.test(identity)) {
      throw new CertificateException(
          "kind=" + identity.kind() + " name=" + identity.name() + " is not an allowed peer");
    }
  }
}
