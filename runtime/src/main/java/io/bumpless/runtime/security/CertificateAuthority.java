package io.bumpless.runtime.security;

import io.bumpless.model.file.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Issues the credentials of one cluster. Nodes never need its key. */
public final class CertificateAuthority {
  private static final X500Name SUBJECT = new X500Name("CN=bumpless cluster authority");
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(3_650);
  public static final Duration CREDENTIAL_LIFETIME = Duration.ofDays(365);

  /** A new certificate is already valid on a machine whose clock is this far behind. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

  /** Holds a copy of each certificate, so that a lost one can be revoked by name. */
  private static final String ISSUED_DIRECTORY = "issued";

  /** A certificate, with its hexadecimal serial number and ISO 8601 expiry. */
  public record IssuedCertificate(
      String name, Identity.Kind kind, String serial, String expiry, boolean isRevoked) {}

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
      KeyPair keys = generateKeys();
      Instant expiry = Instant.now().plus(AUTHORITY_LIFETIME);
      writeFiles(
          directory,
          keys,
          signCertificate(SUBJECT, keys.getPublic(), keys, expiry, List.of(), false));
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
      KeyPair subjectKeys = generateKeys();
      writeFiles(
          directory,
          subjectKeys,
          signCertificate(
              subject, subjectKeys.getPublic(), keys, expiry, hosts, identity.kind().isNode()));
      PemFiles.writeFile(
          directory.resolve(PemFiles.AUTHORITY_FILE), "CERTIFICATE", certificate.getEncoded());
      Credential credential = Credential.readDirectory(directory);
      String copyName = credential.certificate().getSerialNumber().toString(16) + ".pem";
      PemFiles.writeFile(
          this.directory.resolve(ISSUED_DIRECTORY).resolve(copyName),
          "CERTIFICATE",
          credential.certificate().getEncoded());
      return credential;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a credential for " + identity.name(), e);
    }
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
      var builder = new X509v2CRLBuilder(SUBJECT, Date.from(Instant.now().minus(CLOCK_TOLERANCE)));
      revocations.forEach(
          (revoked, time) -> builder.addCRLEntry(revoked, Date.from(time), CRLReason.unspecified));
      byte[] list =
          builder
              .build(
                  new JcaContentSignerBuilder(PemFiles.SIGNATURE_ALGORITHM)
                      .build(keys.getPrivate()))
              .getEncoded();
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

  private FileChannel openLockFile() throws IOException {
    return FileChannel.open(
        directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static byte[] signCertificate(
      X500Name subject,
      PublicKey key,
      KeyPair issuerKeys,
      Instant expiry,
      List<String> hosts,
      boolean isServer)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    boolean isAuthority = subject.equals(SUBJECT);
    BigInteger serial = new BigInteger(127, new SecureRandom());
    Date start = Date.from(Instant.now().minus(CLOCK_TOLERANCE));
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    int usage = isAuthority ? KeyUsage.keyCertSign | KeyUsage.cRLSign : KeyUsage.digitalSignature;
    var builder =
        new JcaX509v3CertificateBuilder(SUBJECT, serial, start, Date.from(expiry), subject, key);
    if (!hosts.isEmpty()) {
      GeneralName[] names =
          hosts.stream()
              .map(
                  host ->
                      new GeneralName(
                          IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                          host))
              .toArray(GeneralName[]::new);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    if (!isAuthority) {
      // macOS and iOS refuse a server's certificate without serverAuth.
      KeyPurposeId[] purposes =
          isServer
              ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
              : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
      builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    }
    return builder
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
        .addExtension(Extension.keyUsage, true, new KeyUsage(usage))
        .addExtension(
            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKeys.getPublic()))
        .build(
            new JcaContentSignerBuilder(PemFiles.SIGNATURE_ALGORITHM)
                .build(issuerKeys.getPrivate()))
        .getEncoded();
  }

  private static void writeFiles(Path directory, KeyPair keys, byte[] certificate)
      throws IOException {
    PemFiles.writeFile(
        directory.resolve(PemFiles.KEY_FILE), "PRIVATE KEY", keys.getPrivate().getEncoded());
    PemFiles.writeFile(directory.resolve(PemFiles.CERTIFICATE_FILE), "CERTIFICATE", certificate);
  }
}
