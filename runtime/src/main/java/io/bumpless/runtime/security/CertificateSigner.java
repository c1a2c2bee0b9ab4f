package io.bumpless.runtime.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Builds and signs the DER form of certificates and revocation lists. It touches no file. */
final class CertificateSigner {
  static final X500Name AUTHORITY_SUBJECT = new X500Name("CN=bumpless cluster authority");

  /** A new certificate is already valid on a machine whose clock is this far behind. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

  /** With less, {@link #CLOCK_TOLERANCE} would make a renewed certificate due at once. */
  private static final Duration MIN_RENEWED_LIFETIME = Duration.ofDays(1);

  private CertificateSigner() {}

  static byte[] signCertificate(
      X500Name subject,
      PublicKey key,
      KeyPair issuerKeys,
      Instant expiry,
      List<String> hosts,
      boolean isServer)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    boolean isAuthority = subject.equals(AUTHORITY_SUBJECT);
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    int usage = isAuthority ? KeyUsage.keyCertSign | KeyUsage.cRLSign : KeyUsage.digitalSignature;
    var builder = createBuilder(subject, key, new BigInteger(127, new SecureRandom()), expiry);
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
    builder
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(isAuthority))
        .addExtension(Extension.keyUsage, true, new KeyUsage(usage))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(issuerKeys.getPublic()));
    return buildCertificate(builder, issuerKeys);
  }

  /** Certifies {@code key} with the subject, extensions and lifetime of {@code predecessor}. */
  static byte[] signSuccessor(
      X509Certificate predecessor, PublicKey key, BigInteger serial, KeyPair issuerKeys)
      throws IOException, CertificateException, OperatorCreationException {
    Duration lifetime =
        Duration.between(
                predecessor.getNotBefore().toInstant(), predecessor.getNotAfter().toInstant())
            .minus(CLOCK_TOLERANCE);
    Instant expiry = Instant.now().plus(Collections.max(List.of(lifetime, MIN_RENEWED_LIFETIME)));
    var holder = new JcaX509CertificateHolder(predecessor);
    var builder = createBuilder(holder.getSubject(), key, serial, expiry);
    for (Object type : holder.getExtensionOIDs()) {
      if (!type.equals(Extension.subjectKeyIdentifier)) {
        builder.addExtension(holder.getExtension((ASN1ObjectIdentifier) type));
      }
    }
    return buildCertificate(builder, issuerKeys);
  }

  static byte[] signRevocations(Map<BigInteger, Instant> timesBySerial, KeyPair issuerKeys)
      throws IOException, OperatorCreationException {
    var builder =
        new X509v2CRLBuilder(AUTHORITY_SUBJECT, Date.from(Instant.now().minus(CLOCK_TOLERANCE)));
    timesBySerial.forEach(
        (serial, time) -> builder.addCRLEntry(serial, Date.from(time), CRLReason.unspecified));
    return builder.build(createSigner(issuerKeys)).getEncoded();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name subject, PublicKey key, BigInteger serial, Instant expiry) throws IOException {
    Date start = Date.from(Instant.now().minus(CLOCK_TOLERANCE));
    var keyInfo = SubjectPublicKeyInfo.getInstance(key.getEncoded());
    return new X509v3CertificateBuilder(
            AUTHORITY_SUBJECT, serial, start, Date.from(expiry), subject, keyInfo)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new BcX509ExtensionUtils().createSubjectKeyIdentifier(keyInfo));
  }

  private static byte[] buildCertificate(X509v3CertificateBuilder builder, KeyPair issuerKeys)
      throws IOException, OperatorCreationException {
    return builder.build(createSigner(issuerKeys)).getEncoded();
  }

  private static ContentSigner createSigner(KeyPair issuerKeys) throws OperatorCreationException {
    return new JcaContentSignerBuilder(PemFiles.SIGNATURE_ALGORITHM).build(issuerKeys.getPrivate());
  }
}
