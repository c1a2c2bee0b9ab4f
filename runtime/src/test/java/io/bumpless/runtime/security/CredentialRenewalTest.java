package io.bumpless.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.runtime.security.CertificateAuthority.RenewedCertificate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialRenewalTest {
  private static final Identity MANAGER = new Identity(Identity.Kind.MANAGER, "manager-0");

  /** A certificate's validity starts a day before it is issued, so this one is due at once. */
  private static final Duration DUE_LIFETIME = Duration.ofHours(1);

  @TempDir Path root;
  private CertificateAuthority authority;
  private Credential credential;
  private CredentialRenewal renewal;

  @BeforeEach
  void issueDueCredential() throws IOException {
    authority = CertificateAuthority.createAuthority(root.resolve("authority"));
    credential = issueCredential(MANAGER, DUE_LIFETIME);
    renewal = new CredentialRenewal(credential);
  }

  @Test
  void replacesTheKeyDurablyAndKeepsIdentityAndHostNames() throws Exception {
    X509Certificate previous = credential.certificate();

    renewal.adoptCertificate(authority.renewCertificate("manager-0", createRequest()).text());

    X509Certificate renewed = credential.certificate();
    assertThat(renewed.getPublicKey()).isNotEqualTo(previous.getPublicKey());
    assertThat(renewed.getNotAfter()).isAfter(previous.getNotAfter());
    assertThat(List.copyOf(renewed.getSubjectAlternativeNames()))
        .isEqualTo(List.copyOf(previous.getSubjectAlternativeNames()));
    assertThat(renewed.getExtendedKeyUsage()).isEqualTo(previous.getExtendedKeyUsage());
    assertThat(credential.identity()).isEqualTo(MANAGER);
    assertThat(Credential.readDirectory(root.resolve("manager-0")).certificate())
        .isEqualTo(renewed);
    assertThat(renewal.createRequestIfDue(Instant.now())).isEmpty();
    Path file =
        root.resolve("manager-0/renewal-" + previous.getSerialNumber().toString(16) + ".pem");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void isDueBetweenThreeAndFourFifthsOfTheLifetime() throws Exception {
    X509Certificate certificate = issueCredential(MANAGER, Duration.ofDays(365)).certificate();

    assertThat(RenewalRequest.isDue(certificate, Instant.now().plus(Duration.ofDays(218))))
        .isFalse();
    assertThat(RenewalRequest.isDue(certificate, Instant.now().plus(Duration.ofDays(292))))
        .isTrue();
  }

  @Test
  void repeatedRequestGetsTheSameCertificate() throws Exception {
    RenewedCertificate first = authority.renewCertificate("manager-0", createRequest());

    assertThat(first.isRepeated()).isFalse();
    assertThat(authority.renewCertificate("manager-0", createRequest()))
        .isEqualTo(new RenewedCertificate(first.text(), true));
    assertThat(authority.listCertificates()).hasSize(2);
  }

  @Test
  void rotationOverridesARenewalAndAnAnswerThatIsStillOnItsWay() throws Exception {
    String answer = authority.renewCertificate("manager-0", createRequest()).text();
    renewal.adoptCertificate(answer);

    X509Certificate rotated = issueCredential(MANAGER, Duration.ofDays(9)).certificate();
    credential.reloadFiles();
    renewal.adoptCertificate(answer);

    assertThat(credential.certificate()).isEqualTo(rotated);
  }

  @Test
  void ignoresTheCertificateOfAKeyThatARestartHasLost() throws Exception {
    X509Certificate previous = credential.certificate();
    String answer = authority.renewCertificate("manager-0", createRequest()).text();
    renewal = new CredentialRenewal(credential);
    createRequest();

    renewal.adoptCertificate(answer);

    assertThat(credential.certificate()).isEqualTo(previous);
  }

  @Test
  void refusesARequestThatNoValidAndDueKeyOfTheNodeHasSigned() throws Exception {
    Credential worker =
        issueCredential(new Identity(Identity.Kind.WORKER, "worker-0"), Duration.ofDays(9));
    Credential viewer = issueCredential(new Identity(Identity.Kind.VIEWER, "viewer"), DUE_LIFETIME);
    Credential expired =
        issueCredential(new Identity(Identity.Kind.WORKER, "old"), Duration.ofHours(-1));

    assertRefused("worker-0", createRequest(), "no key of that node");
    assertRefused("manager-0", signRequest(credential, worker), "no key of that node");
    assertRefused("viewer", signRequest(viewer, viewer), "no key of that node");
    assertRefused("worker-0", signRequest(worker, worker), "not due");
    assertRefused("old", signRequest(expired, expired), "NotAfter");
    assertRefused("manager-0", "7f text", "malformed");
    authority.revokeCertificate(credential.certificate().getSerialNumber(), root.resolve("list"));
    assertRefused("manager-0", createRequest(), "revoked");
    assertThat(authority.listCertificates()).hasSize(4);
  }

  private void assertRefused(String node, String request, String cause) {
    assertThatThrownBy(() -> authority.renewCertificate(node, request))
        .isInstanceOf(CertificateException.class)
        .hasMessageContaining(cause);
  }

  private String createRequest() throws GeneralSecurityException {
    return renewal.createRequestIfDue(Instant.now()).orElseThrow();
  }

  private static String signRequest(Credential predecessor, Credential signer)
      throws GeneralSecurityException {
    return new RenewalRequest(
            predecessor.certificate().getSerialNumber(), PemFiles.generateKeys().getPublic())
        .formatSignedText(signer.getFiles().key());
  }

  private Credential issueCredential(Identity identity, Duration lifetime) throws IOException {
    return authority.issueCredential(
        identity,
        root.resolve(identity.name()),
        Instant.now().plus(lifetime),
        List.of("localhost"));
  }
}
