package io.bumpless.runtime.security;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Base64;

/** Text whose last line is a signature of the others, in the form of a Java property. */
final class SignedText {
  private static final String PREFIX = "\nsignature=";

  private SignedText() {}

  static String appendSignature(String text, PrivateKey key) throws GeneralSecurityException {
    Signature signature = Signature.getInstance(PemFiles.SIGNATURE_ALGORITHM);
    signature.initSign(key);
    signature.update(text.getBytes(StandardCharsets.UTF_8));
    return text + PREFIX + Base64.getEncoder().encodeToString(signature.sign()) + "\n";
  }

  static boolean isSignedBy(String text, X509Certificate signer) {
    int index = text.lastIndexOf(PREFIX);
    if (index < 0) {
      return false;
    }
    try {
      Signature signature = Signature.getInstance(PemFiles.SIGNATURE_ALGORITHM);
      signature.initVerify(signer.getPublicKey());
      signature.update(text.substring(0, index).getBytes(StandardCharsets.UTF_8));
      return signature.verify(
          Base64.getDecoder().decode(text.substring(index + PREFIX.length()).strip()));
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      return false;
    }
  }
}
