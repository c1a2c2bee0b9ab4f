package io.bumpless.runtime.security;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The holder's side of a renewal. The new key stays in memory until its certificate arrives, so
 * after a restart the holder simply asks again. Its methods block, and one thread must call them.
 */
public final class CredentialRenewal {
  private record Pending(X509Certificate predecessor, KeyPair keys, String requestText) {}

  private final Credential credential;
  private @Nullable Pending pending;

  public CredentialRenewal(Credential credential) {
    this.credential = credential;
  }

  /** Returns the same request until the certificate is replaced, and none before that is due. */
  public Optional<String> createRequestIfDue(Instant now) throws GeneralSecurityException {
    CredentialFiles current = credential.getFiles();
    if (!RenewalRequest.isDue(current.certificate(), now)) {
      return Optional.empty();
    }
    if (pending == null || !pending.predecessor.equals(current.certificate())) {
      KeyPair keys = PemFiles.generateKeys();
      var request = new RenewalRequest(current.certificate().getSerialNumber(), keys.getPublic());
      pending = new Pending(current.certificate(), keys, request.formatSignedText(current.key()));
    }
    return Optional.of(pending.requestText);
  }

  /** Stores and uses the certificate {@code text}, unless it answers an outdated request. */
  public void adoptCertificate(String text) throws IOException, GeneralSecurityException {
    X509Certificate certificate = PemFiles.parseCertificate(text.getBytes(StandardCharsets.UTF_8));
    if (pending == null
        || !pending.predecessor.equals(credential.certificate())
        || !certificate.getPublicKey().equals(pending.keys.getPublic())) {
      return;
    }
    credential.storeRenewal(pending.keys.getPrivate(), certificate);
  }
}
