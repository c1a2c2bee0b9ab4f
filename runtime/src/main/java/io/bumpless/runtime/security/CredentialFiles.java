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
    X509Certificate certificate =
        PemFiles.readCertificate(directory.resolve(PemFiles.CERTIFICATE_FILE));
    X509Certificate authority =
        PemFiles.readCertificate(directory.resolve(PemFiles.AUTHORITY_FILE));
    PrivateKey key = PemFiles.readKey(directory.resolve(PemFiles.KEY_FILE));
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

  String getAlias() {
    return certificate.getSerialNumber().toString(16);
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return "CredentialFiles[" + identity + "]";
  }
}
