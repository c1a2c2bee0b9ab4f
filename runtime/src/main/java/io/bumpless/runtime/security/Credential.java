package io.bumpless.runtime.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A private key with its certificate, the certificate of the cluster's authority, and the revoked
 * serial numbers. Every TLS context made from it follows {@link #reloadFiles}. It is thread-safe.
 */
public final class Credential {
  /** Commands warn of a certificate that expires within this time. */
  public static final Duration EXPIRY_WARNING_TIME = Duration.ofDays(30);

  private static final Logger LOGGER = LoggerFactory.getLogger(Credential.class);

  private final Path directory;
  private final Path revocationFile;
  private final RotatingKeyManager keyManager;

  /** Only grows, so an older or deleted list reinstates nothing in a running process. */
  private final Set<BigInteger> revokedSerials = ConcurrentHashMap.newKeySet();

  private final Map<Path, byte[]> contentsByFile = new HashMap<>();

  /** An unusable certificate is tried again at each reload, but logged once. */
  private String lastKeyFailure = "";

  private Credential(Path directory) throws IOException {
    this.directory = directory;
    this.revocationFile = directory.resolveSibling(RevocationList.FILE_NAME);
    this.keyManager = new RotatingKeyManager(CredentialFiles.readDirectory(directory));
  }

  /** Reads {@code key.pem}, {@code certificate.pem}, {@code authority.pem} and the revocations. */
  public static Credential readDirectory(Path directory) throws IOException {
    Credential credential = new Credential(directory);
    credential.reloadRevocations();
    return credential;
  }

  public Identity identity() {
    return keyManager.getFiles().identity();
  }

  public X509Certificate certificate() {
    return keyManager.getFiles().certificate();
  }

  public X509Certificate authority() {
    return keyManager.getFiles().authority();
  }

  /** Returns the identifier of this credential's cluster. */
  public String getAuthorityFingerprint() {
    return PemFiles.computeFingerprint(authority());
  }

  public KeyManager getKeyManager() {
    return keyManager;
  }

  /** Returns a trust manager for the cluster's peers that {@code isAllowed} accepts. */
  public X509ExtendedTrustManager createTrustManager(Predicate<Identity> isAllowed) {
    return new IdentityTrustManager(this, isAllowed);
  }

  /** Returns a context for mutual TLS with the peers that {@code isAllowed} accepts. */
  public SSLContext createSslContext(Predicate<Identity> isAllowed) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {keyManager}, new TrustManager[] {createTrustManager(isAllowed)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("TLS 1.3 is unavailable", e);
    }
  }

  /** Throws unless the authority signed {@code certificate}, and it is valid and not revoked. */
  public void verifyCertificate(X509Certificate certificate) throws CertificateException {
    try {
      certificate.verify(authority().getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new ForeignCertificateException(e);
    }
    authority().checkValidity();
    recheckCertificate(certificate);
    certificate.checkValidity();
  }

  /** Throws if a certificate that was verified earlier has expired or is revoked. It is cheap. */
  public void recheckCertificate(X509Certificate certificate) throws CertificateException {
    if (revokedSerials.contains(certificate.getSerialNumber())) {
      throw new CertificateException(
          "the certificate with serial="
              + certificate.getSerialNumber().toString(16)
              + " is revoked");
    }
    Instant expiry = certificate.getNotAfter().toInstant();
    if (expiry.isBefore(Instant.now())) {
      throw new CertificateExpiredException("the certificate expired at " + expiry);
    }
  }

  /** Returns the count of revoked certificates, which only grows. */
  public int getRevocationCount() {
    return revokedSerials.size();
  }

  /** Refuses these certificates too, in addition to those of the revocation list. */
  public void addRevocations(List<BigInteger> serials) {
    revokedSerials.addAll(serials);
  }

  /** Refuses the certificates in a revocation list of the authority, and returns their count. */
  public int addRevocationList(String text) throws IOException {
    Set<BigInteger> serials =
        RevocationList.parseList(text.getBytes(StandardCharsets.UTF_8), "the text", authority())
            .keySet();
    revokedSerials.addAll(serials);
    return serials.size();
  }

  public Path getRevocationFile() {
    return revocationFile;
  }

  /** Returns true for an unchanged result of {@link CertificateAuthority#signText}. */
  public boolean isSignedByAuthority(String text) {
    return SignedText.isSignedBy(text, authority());
  }

  /**
   * Adopts changed files, and blocks to read them. An unusable file is logged and has no effect.
   */
  public synchronized void reloadFiles() {
    try {
      reloadRevocations();
    } catch (IOException e) {
      LOGGER.error("Keeping the previous revocation list: {}", e.toString());
    }
    try {
      reloadKey();
      lastKeyFailure = "";
    } catch (IOException | CertificateException e) {
      if (!lastKeyFailure.equals(e.toString())) {
        lastKeyFailure = e.toString();
        LOGGER.warn(
            "Keeping the previous certificate of {}: {}", identity().name(), lastKeyFailure);
      }
    }
  }

  CredentialFiles getFiles() {
    return keyManager.getFiles();
  }

  /** Makes the successor of the current key durable, and then uses it. */
  synchronized void storeRenewal(PrivateKey key, X509Certificate certificate)
      throws IOException, CertificateException {
    verifyCertificate(certificate);
    if (!Identity.fromCertificate(certificate).equals(identity())) {
      throw new CertificateException("the renewed certificate has another identity");
    }
    CredentialFiles.writeRenewal(directory, key, certificate);
    reloadKey();
  }

  private void reloadRevocations() throws IOException {
    if (detectChange(revocationFile)) {
      revokedSerials.addAll(RevocationList.readFile(revocationFile, authority()).keySet());
    }
  }

  private void reloadKey() throws IOException, CertificateException {
    if (CredentialFiles.readCertificate(directory).equals(certificate())) {
      return;
    }
    CredentialFiles files = CredentialFiles.readDirectory(directory);
    if (!files.identity().equals(identity()) || !files.authority().equals(authority())) {
      throw new CertificateException("the new certificate has another identity or authority");
    }
    verifyCertificate(files.certificate());
    keyManager.replaceFiles(files);
    LOGGER.info("{} now uses the certificate with serial={}", identity().name(), files.getAlias());
  }

  /** Compares content, because tools that copy files may preserve modification times. */
  private boolean detectChange(Path file) throws IOException {
    if (Files.notExists(file)) {
      return false;
    }
    byte[] content = Files.readAllBytes(file);
    return !Arrays.equals(contentsByFile.put(file, content), content);
  }
}
