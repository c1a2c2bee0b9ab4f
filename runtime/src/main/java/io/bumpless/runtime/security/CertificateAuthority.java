package io.bumpless.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bumpless.model.Sha256;
import io.bumpless.model.file.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.operator.OperatorCreationException;

/** Issues the credentials of one cluster. Nodes never need its key. */
public final class CertificateAuthority {
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(3_650);
  public static final Duration CREDENTIAL_LIFETIME = Duration.ofDays(365);

  /** Holds a copy of each certificate, so that a lost one can be revoked by name. */
  private static final String ISSUED_DIRECTORY = "issued";

  /** A certificate, with its hexadecimal serial number and ISO 8601 expiry. */
  public record IssuedCertificate(
      String name, Identity.Kind kind, String serial, String expiry, boolean isRevoked) {}

  /** {@code text} is PEM. {@code isRepeated} if the same request has been answered before. */
  public record RenewedCertificate(String text, boolean isRepeated) {}

  private final Path directory;
  private final KeyPair keys;
  private final X509Certificate certificate;

  private CertificateAuthority(Path directory, PrivateKey key, X509Certificate certificate) {
    this.directory = directory;
    this.keys = new KeyPair(certificate.getPublicKey(), key);
    this.certificate = certificate;
  }

  /** Writes a new authority to {@code directory}, which must not hold one. */
  public static CertificateAuthority createAuthority(Path directory) throws IOException {
    if (Files.exists(directory.resolve(PemFiles.KEY_FILE))) {
      throw new IOException(directory + " already holds a certificate authority");
    }
    try {
      KeyPair keys = PemFiles.generateKeys();
      Instant expiry = Instant.now().plus(AUTHORITY_LIFETIME);
      writeFiles(
          directory,
          keys,
          CertificateSigner.signCertificate(
              CertificateSigner.AUTHORITY_SUBJECT,
              keys.getPublic(),
              keys,
              expiry,
              List.of(),
              false));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create a certificate authority", e);
    }
    return readDirectory(directory);
  }

  public static CertificateAuthority readDirectory(Path directory) throws IOException {
    return new CertificateAuthority(
        directory,
        PemFiles.readKey(directory.resolve(PemFiles.KEY_FILE)),
        PemFiles.readCertificate(directory.resolve(PemFiles.CERTIFICATE_FILE)));
  }

  /** Writes a credential that is valid for a year to {@code directory}. */
  public Credential issueCredential(Identity identity, Path directory) throws IOException {
    return issueCredential(identity, directory, Instant.now().plus(CREDENTIAL_LIFETIME));
  }

  /** Writes a credential that is valid until {@code expiry} to {@code directory}. */
  public Credential issueCredential(Identity identity, Path directory, Instant expiry)
      throws IOException {
    return issueCredential(identity, directory, expiry, List.of());
  }

  /** Also names {@code hosts}, for third-party HTTPS clients, which verify host names. */
  public Credential issueCredential(
      Identity identity, Path directory, Instant expiry, List<String> hosts) throws IOException {
    X500Name subject =
        new X500NameBuilder()
            .addRDN(BCStyle.OU, identity.kind().name().toLowerCase(Locale.ROOT))
            .addRDN(BCStyle.CN, new DERUTF8String(identity.name()))
            .build();
    try {
      KeyPair subjectKeys = PemFiles.generateKeys();
      writeFiles(
          directory,
          subjectKeys,
          CertificateSigner.signCertificate(
              subject, subjectKeys.getPublic(), keys, expiry, hosts, identity.kind().isNode()));
      PemFiles.writeFile(
          directory.resolve(PemFiles.AUTHORITY_FILE),
          PemFiles.CERTIFICATE_LABEL,
          certificate.getEncoded());
      Credential credential = Credential.readDirectory(directory);
      storeCopy(credential.certificate());
      return credential;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a credential for " + identity.name(), e);
    }
  }

  /**
   * Certifies the new key in the {@link RenewalRequest} of {@code node}, with the subject, host
   * names and lifetime of its predecessor.
   *
   * @throws CertificateException unless a certificate of that node that is valid and due signs it
   */
  public RenewedCertificate renewCertificate(String node, String requestText)
      throws IOException, CertificateException {
    RenewalRequest request = RenewalRequest.parseText(requestText);
    X509Certificate predecessor = verifyRequest(node, request.serial(), requestText);
    // Derived from the request, so that repeating it adds nothing to the list of certificates.
    var serial =
        new BigInteger(Sha256.computeHex(requestText.getBytes(UTF_8)).substring(0, 31), 16);
    boolean isRepeated = Files.exists(getCopyFile(serial));
    if (!isRepeated) {
      try {
        storeCopy(
            PemFiles.parseCertificate(
                CertificateSigner.signSuccessor(predecessor, request.newKey(), serial, keys)));
      } catch (OperatorCreationException e) {
        throw new IOException("cannot renew the certificate of " + node, e);
      }
    }
    return new RenewedCertificate(Files.readString(getCopyFile(serial)), isRepeated);
  }

  /**
   * Revokes the certificate with {@code serial}, and writes the whole list to {@code listFile}. The
   * authority keeps its own copy, from which the next list continues.
   */
  public void revokeCertificate(BigInteger serial, Path listFile) throws IOException {
    Path ownFile = directory.resolve(RevocationList.FILE_NAME);
    try (FileChannel lock = openLockFile()) {
      lock.lock();
      Map<BigInteger, Instant> revocations = RevocationList.readFile(ownFile, certificate);
      revocations.putIfAbsent(serial, Instant.now());
      byte[] list = CertificateSigner.signRevocations(revocations, keys);
      PemFiles.writeFile(ownFile, "X509 CRL", list);
      PemFiles.writeFile(listFile, "X509 CRL", list);
    } catch (OperatorCreationException e) {
      throw new IOException("cannot sign the revocation list", e);
    }
  }

  /**
   * Copies the authority's list, if any, to {@code listFile}, which completes an interrupted
   * revocation. Returns true if {@code listFile} was outdated.
   */
  public boolean publishRevocations(Path listFile) throws IOException {
    Path ownFile = directory.resolve(RevocationList.FILE_NAME);
    try (FileChannel lock = openLockFile()) {
      lock.lock();
      return Files.exists(ownFile) && DurableFiles.copyFile(ownFile, listFile);
    }
  }

  /** Returns {@code text} with a last line that signs it. */
  public String signText(String text) throws IOException {
    try {
      return SignedText.appendSignature(text, keys.getPrivate());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot sign with the key in " + directory, e);
    }
  }

  /** Returns the fingerprint of the authority in {@code directory}, without reading its key. */
  public static Optional<String> readFingerprint(Path directory) throws IOException {
    Path file = directory.resolve(PemFiles.CERTIFICATE_FILE);
    return Files.isReadable(file)
        ? Optional.of(PemFiles.computeFingerprint(PemFiles.readCertificate(file)))
        : Optional.empty();
  }

  /** Returns every certificate that this authority has issued, ordered by name and expiry. */
  public List<IssuedCertificate> listCertificates() throws IOException {
    var revocations =
        RevocationList.readFile(directory.resolve(RevocationList.FILE_NAME), certificate);
    List<IssuedCertificate> certificates = new ArrayList<>();
    try (var files = Files.newDirectoryStream(directory.resolve(ISSUED_DIRECTORY), "*.pem")) {
      for (Path file : files) {
        X509Certificate issued = PemFiles.readCertificate(file);
        Identity identity = Identity.fromCertificate(issued);
        BigInteger serial = issued.getSerialNumber();
        certificates.add(
            new IssuedCertificate(
                identity.name(),
                identity.kind(),
                serial.toString(16),
                issued.getNotAfter().toInstant().toString(),
                revocations.containsKey(serial)));
      }
    } catch (CertificateException e) {
      throw new IOException(directory + ": " + e.getMessage(), e);
    }
    certificates.sort(
        Comparator.comparing(IssuedCertificate::name).thenComparing(IssuedCertificate::expiry));
    return certificates;
  }

  /** Returns true if the subject of {@code issued} has got an unrevoked certificate since. */
  public boolean hasLaterCertificate(X509Certificate issued) throws IOException {
    for (IssuedCertificate entry : listCertificates()) {
      X509Certificate other =
          PemFiles.readCertificate(getCopyFile(new BigInteger(entry.serial, 16)));
      if (!entry.isRevoked
          && other.getSubjectX500Principal().equals(issued.getSubjectX500Principal())
          && other.getNotBefore().toInstant().isAfter(issued.getNotBefore().toInstant())) {
        return true;
      }
    }
    return false;
  }

  private X509Certificate verifyRequest(String node, BigInteger serial, String requestText)
      throws IOException, CertificateException {
    if (Files.notExists(getCopyFile(serial))) {
      throw new CertificateException(
          "this authority has no certificate with serial=" + serial.toString(16));
    }
    X509Certificate signer = PemFiles.readCertificate(getCopyFile(serial));
    Identity identity = Identity.fromCertificate(signer);
    if (!identity.kind().isNode()
        || !identity.name().equals(node)
        || !SignedText.isSignedBy(requestText, signer)) {
      throw new CertificateException("no key of that node has signed it");
    }
    if (RevocationList.readFile(directory.resolve(RevocationList.FILE_NAME), certificate)
        .containsKey(serial)) {
      throw new CertificateException("its certificate is revoked");
    }
    signer.checkValidity();
    if (!RenewalRequest.isDue(signer, Instant.now())) {
      throw new CertificateException("its certificate is not due by this machine's clock");
    }
    return signer;
  }

  private void storeCopy(X509Certificate issued) throws IOException, CertificateException {
    PemFiles.writeFile(
        getCopyFile(issued.getSerialNumber()), PemFiles.CERTIFICATE_LABEL, issued.getEncoded());
  }

  private Path getCopyFile(BigInteger serial) {
    return directory.resolve(ISSUED_DIRECTORY).resolve(serial.toString(16) + ".pem");
  }

  private FileChannel openLockFile() throws IOException {
    return FileChannel.open(
        directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private static void writeFiles(Path directory, KeyPair keys, byte[] certificate)
      throws IOException {
    PemFiles.writeFile(
        directory.resolve(PemFiles.KEY_FILE), PemFiles.KEY_LABEL, keys.getPrivate().getEncoded());
    PemFiles.writeFile(
        directory.resolve(PemFiles.CERTIFICATE_FILE), PemFiles.CERTIFICATE_LABEL, certificate);
  }
}
