package io.bumpless.runtime.security;

import java.security.cert.CertificateException;

/** The cluster's authority has not signed a certificate. */
public final class ForeignCertificateException extends CertificateException {
  private static final long serialVersionUID = 1;

  ForeignCertificateException(Throwable cause) {
    super("the certificate is not from this cluster's authority", cause);
  }
}
