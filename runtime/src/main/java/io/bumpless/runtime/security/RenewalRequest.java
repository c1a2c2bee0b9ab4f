package io.bumpless.runtime.security;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.X509EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;

/**
 * Asks to certify {@code newKey} as the successor of the certificate with {@code serial}. That
 * certificate's key signs the request, so whoever relays it need not be trusted.
 */
public record RenewalRequest(BigInteger serial, PublicKey newKey) {
  private static final int MIN_DUE_PERCENT = 60;
  private static final int DUE_PERCENT_RANGE = 20;

  /** The serial number selects the time, so certificates of one day are due on different days. */
  public static boolean isDue(X509Certificate certificate, Instant now) {
    Instant start = certificate.getNotBefore().toInstant();
    Duration validity = Duration.between(start, certificate.getNotAfter().toInstant());
    double fraction = (certificate.getSerialNumber().intValue() & 0xFFFF) / 65_536.0;
    double percent = MIN_DUE_PERCENT + DUE_PERCENT_RANGE * fraction;
    return now.isAfter(start.plusSeconds((long) (validity.toSeconds() * percent / 100)));
  }

  /** Does not check the signature, which needs the certificate that the request names. */
  static RenewalRequest parseText(String text) throws CertificateException {
    String[] fields = text.lines().findFirst().orElse("").split(" ", -1);
    if (fields.length != 2) {
      throw new CertificateException("the request does not start with a serial number and a key");
    }
    try {
      var key = new X509EncodedKeySpec(Base64.getDecoder().decode(fields[1]));
      return new RenewalRequest(
          new BigInteger(fields[0], 16), KeyFactory.getInstance("EC").generatePublic(key));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new CertificateException("the request's serial number or key is malformed", e);
    }
  }

  String formatSignedText(PrivateKey currentKey) throws GeneralSecurityException {
    return SignedText.appendSignature(
        serial.toString(16) + " " + Base64.getEncoder().encodeToString(newKey.getEncoded()),
        currentKey);
  }
}
