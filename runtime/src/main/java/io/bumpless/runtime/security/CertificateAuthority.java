package io.bumpless.runtime.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Locale;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Issues the credentials of one cluster. Nodes never need its key. */
public final class CertificateAuthority {
  private static final X500Name SUBJECT = new X500Name("CN=bumpless cluster authority");
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(3_650);
  private static final Duration CREDENTIAL_LIFETIME = Duration.ofDays(365);

  /** A new certificate is already valid on a machine whose clock is this far behind. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

  private final KeyPair keys;
  private final X509Certificate certificate;

  private CertificateAuthority(PrivateKey key, X509Certificate certificate) {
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
      writeFiles(directory, keys, signCertificate(SUBJECT, keys.getPublic(), keys, expiry));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot create a certificate authority", e);
    }
    return readDirectory(directory);
  }

  public static CertificateAuthority readDirectory(Path directory) throws IOException {
    return new CertificateAuthority(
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
    X500Name subject =
        new X500NameBuilder()
            .addRDN(BCStyle.OU, identity.kind().name().toLowerCase(Locale.ROOT))
            .addRDN(BCStyle.CN, identity.name())
            .build();
    try {
      KeyPair subjectKeys = generateKeys();
      writeFiles(
          directory, subjectKeys, signCertificate(subject, subjectKeys.getPublic(), keys, expiry));
      PemFiles.writeFile(
          directory.resolve(PemFiles.AUTHORITY_FILE), "CERTIFICATE", certificate.getEncoded());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot issue a credential for " + identity.name(), e);
    }
    return Credential.readDirectory(directory);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static byte[] signCertificate(
      X500Name subject, PublicKey key, KeyPair issuerKeys, Instant expiry)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    boolean isAuthority = subject.equals(SUBJECT);
    BigInteger serial = new BigInteger(127, new SecureRandom());
    Date start = Date.from(Instant.now().minus(CLOCK_TOLERANCE));
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    int usage = isAuthority ? KeyUsage.keyCertSign | KeyUsage.cRLSign : KeyUsage.digitalSignature;
    return new JcaX509v3CertificateBuilder(SUBJECT, serial, start, Date.from(expiry), subject, key)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
        .addExtension(Extension.keyUsage, true, new KeyUsage(usage))
        .addExtension(
            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKeys.getPublic()))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate()))
        .getEncoded();
  }

  private static void writeFiles(Path directory, KeyPair keys, byte[] certificate)
      throws IOException {
    PemFiles.writeFile(
        directory.resolve(PemFiles.KEY_FILE), "PRIVATE KEY", keys.getPrivate().getEncoded());
    PemFiles.writeFile(directory.resolve(PemFiles.CERTIFICATE_FILE), "CERTIFICATE", certificate);
  }
}
