package io.bumpless.runtime.security;

import io.bumpless.model.Sha256;
import io.bumpless.model.file.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Pattern;

/** Reads and writes keys and certificates with the JDK alone, which keeps node start-up short. */
final class PemFiles {
  static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
  static final String KEY_FILE = "key.pem";
  static final String CERTIFICATE_FILE = "certificate.pem";
  static final String AUTHORITY_FILE = "authority.pem";
  static final String KEY_LABEL = "PRIVATE KEY";
  static final String CERTIFICATE_LABEL = "CERTIFICATE";

  /** A certificate in the same file, and the key's delimiters. */
  private static final Pattern NON_KEY_TEXT =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]*|-----.*-----");

  private PemFiles() {}

  static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  static X509Certificate readCertificate(Path file) throws IOException {
    try {
      return parseCertificate(Files.readAllBytes(file));
    } catch (CertificateException e) {
      throw new IOException(file + " is not an X.509 certificate: " + e.getMessage(), e);
    }
  }

  static X509Certificate parseCertificate(byte[] bytes) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(bytes));
  }

  static PrivateKey readKey(Path file) throws IOException {
    try {
      byte[] bytes =
          Base64.getMimeDecoder()
              .decode(NON_KEY_TEXT.matcher(Files.readString(file)).replaceAll(""));
      return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(bytes));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not a PKCS #8 EC private key: " + e.getMessage(), e);
    }
  }

  static void writeFile(Path file, String label, byte[] bytes) throws IOException {
    writeText(file, formatText(label, bytes));
  }

  /**
   * Replaces {@code file} atomically. Only its owner can read a key. Certificates and revocation
   * lists are public, so a node can read a copy that root made.
   */
  static void writeText(Path file, String text) throws IOException {
    DurableFiles.writeFile(
        file,
        text.getBytes(StandardCharsets.UTF_8),
        PosixFilePermissions.fromString(text.contains(KEY_LABEL) ? "rw-------" : "rw-r--r--"));
  }

  static String formatText(String label, byte[] bytes) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  /** Returns the hexadecimal SHA-256 of the public key of {@code certificate}. */
  static String computeFingerprint(X509Certificate certificate) {
    return Sha256.computeHex(certificate.getPublicKey().getEncoded());
  }
}
