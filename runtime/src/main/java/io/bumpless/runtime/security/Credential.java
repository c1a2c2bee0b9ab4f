package io.bumpless.runtime.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** A private key with its certificate, and the certificate of the cluster's authority. */
public record Credential(
    Identity identity, PrivateKey key, X509Certificate certificate, X509Certificate authority) {

  /** Reads {@code key.pem}, {@code certificate.pem} and {@code authority.pem}. */
  public static Credential readDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException("there is no credential at " + directory);
    }
    X509Certificate certificate =
        PemFiles.readCertificate(directory.resolve(PemFiles.CERTIFICATE_FILE));
    try {
      return new Credential(
          Identity.fromCertificate(certificate),
          PemFiles.readKey(directory.resolve(PemFiles.KEY_FILE)),
          certificate,
          PemFiles.readCertificate(directory.resolve(PemFiles.AUTHORITY_FILE)));
    } catch (CertificateException e) {
      throw new IOException(directory + ": " + e.getMessage(), e);
    }
  }

  /** Returns a trust manager for the cluster's peers that {@code isAllowed} accepts. */
  public X509ExtendedTrustManager createTrustManager(Predicate<Identity> isAllowed) {
    return new IdentityTrustManager(authority, isAllowed);
  }

  public KeyManagerFactory createKeyManagerFactory() throws IOException {
    try {
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry("key", key, new char[0], new X509Certificate[] {certificate});
      KeyManagerFactory factory =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(store, new char[0]);
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IOException("the credential of " + identity.name() + " is unusable", e);
    }
  }

  /** Returns a context for mutual TLS with the peers that {@code isAllowed} accepts. */
  public SSLContext createSslContext(Predicate<Identity> isAllowed) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      TrustManager[] trustManagers = {createTrustManager(isAllowed)};
      context.init(createKeyManagerFactory().getKeyManagers(), trustManagers, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("TLS 1.3 is unavailable", e);
    }
  }

  /** Leaves out the key. */
  @Override
  public String toString() {
    return "Credential[" + identity + "]";
  }
}
