package io.bumpless.runtime.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;

/** The content of a credential directory at one time. */
record CredentialFiles(
    Identity identity, PrivateKey key, X509Certificate certificate, X509Certificate authority) {

  /** Refuses a key of another certificate, as when only one of the files is replaced yet. */
  static CredentialFiles readDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException("there is no credential at " + directory);
    }
    Path renewalFile = getRenewalFile(directory);
    // Checked once, because a running node can add that file between the two reads.
    boolean isRenewed = Files.exists(renewalFile);
    X509Certificate certificate =
        PemFiles.readCertificate(
            isRenewed ? renewalFile : directory.resolve(PemFiles.CERTIFICATE_FILE));
    X509Certificate authority =
        PemFiles.readCertificate(directory.resolve(PemFiles.AUTHORITY_FILE));
    PrivateKey key =
        PemFiles.readKey(isRenewed ? renewalFile : directory.resolve(PemFiles.KEY_FILE));
    try {
      Signature signature = Signature.getInstance(PemFiles.SIGNATURE_ALGORITHM);
      signature.initSign(key);
      byte[] proof = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(proof)) {
        throw new CertificateException(
            PemFiles.KEY_FILE + " is not the key of " + PemFiles.CERTIFICATE_FILE);
      }
      return new CredentialFiles(
          Identity.fromCertificate(certificate), key, certificate, authority);
    } catch (GeneralSecurityException e) {
      throw new IOException(directory + ": " + e.getMessage(), e);
    }
  }

  /** Returns the renewed certificate, if there is one, and otherwise the issued one. */
  static X509Certificate readCertificate(Path directory) throws IOException {
    Path renewalFile = getRenewalFile(directory);
    return PemFiles.readCertificate(
        Files.exists(renewalFile) ? renewalFile : directory.resolve(PemFiles.CERTIFICATE_FILE));
  }

  /** One file has both parts, so that a crash cannot separate them. */
  static void writeRenewal(Path directory, PrivateKey key, X509Certificate certificate)
      throws IOException, CertificateException {
    PemFiles.writeText(
        getRenewalFile(directory),
        PemFiles.formatText(PemFiles.CERTIFICATE_LABEL, certificate.getEncoded())
            + PemFiles.formatText(PemFiles.KEY_LABEL, key.getEncoded()));
  }

  /**
   * The name has the issued certificate's serial number. So a rotation overrides a renewal, but
   * copying the issued files again does not.
   */
  private static Path getRenewalFile(Path directory) throws IOException {
    X509Certificate issued = PemFiles.readCertificate(directory.resolve(PemFiles.CERTIFICATE_FILE));
    return directory.resolve("renewal-" + issued.getSerialNumber().toString(16) + ".pem");
  }

  String getAlias() {
    return certificate.getSerialNumber().toString(16);
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return "CredentialFiles[" + identity + "]";
  }
}
