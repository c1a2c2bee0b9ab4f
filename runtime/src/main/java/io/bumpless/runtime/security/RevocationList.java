package io.bumpless.runtime.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Reads the X.509 certificate revocation list that the cluster's authority signs. */
public final class RevocationList {

  /** The list lies beside the credential directories of a machine, and applies to all of them. */
  public static final String FILE_NAME = "revocations.pem";

  private RevocationList() {}

  /** Returns the revocation time by serial number. Without a file, nothing is revoked. */
  static Map<BigInteger, Instant> readFile(Path file, X509Certificate authority)
      throws IOException {
    return Files.notExists(file)
        ? new TreeMap<>()
        : parseList(Files.readAllBytes(file), file.toString(), authority);
  }

  static Map<BigInteger, Instant> parseList(
      byte[] bytes, String sourceName, X509Certificate authority) throws IOException {
    Map<BigInteger, Instant> revocations = new TreeMap<>();
    try {
      var content = new ByteArrayInputStream(bytes);
      X509CRL list = (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(content);
      list.verify(authority.getPublicKey());
      Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
      if (entries != null) {
        entries.forEach(
            entry ->
                revocations.put(entry.getSerialNumber(), entry.getRevocationDate().toInstant()));
      }
      return revocations;
    } catch (GeneralSecurityException e) {
      throw new IOException(
          sourceName + " is not a revocation list of this cluster's authority: " + e.getMessage(),
          e);
    }
  }
}
