package io.bumpless.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialTest {
  private static final Identity IDENTITY = new Identity(Identity.Kind.SUBSTATION, "sub-1");

  @TempDir private Path root;
  private CertificateAuthority authority;
  private Credential credential;
  private X509Certificate original;

  @BeforeEach
  void issueCredential() throws IOException {
    authority = CertificateAuthority.createAuthority(root.resolve("authority"));
    credential = authority.issueCredential(IDENTITY, root.resolve("live"));
    original = credential.certificate();
  }

  @Test
  void rotatesOnlyOnceBothFilesAreReplaced() throws IOException {
    Credential next = authority.issueCredential(IDENTITY, root.resolve("next"));

    Files.copy(
        root.resolve("next/certificate.pem"),
        root.resolve("live/certificate.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    credential.reloadFiles();
    assertThat(credential.certificate()).isEqualTo(original);

    Files.copy(
        root.resolve("next/key.pem"),
        root.resolve("live/key.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    credential.reloadFiles();
    assertThat(credential.certificate()).isEqualTo(next.certificate());
  }

  @Test
  void ignoresCertificateOfAnotherIdentity() throws IOException {
    authority.issueCredential(
        new Identity(Identity.Kind.CONCENTRATOR, "sub-1"), root.resolve("live"));

    credential.reloadFiles();

    assertThat(credential.certificate()).isEqualTo(original);
  }

  @Test
  void keepsRevocationsWhenDistributedListIsDeleted() throws IOException {
    Path listFile = root.resolve(RevocationList.FILE_NAME);
    authority.revokeCertificate(original.getSerialNumber(), listFile);
    credential.reloadFiles();

    Files.delete(listFile);
    credential.reloadFiles();
    Credential other = authority.issueCredential(IDENTITY, root.resolve("other"));
    authority.revokeCertificate(other.certificate().getSerialNumber(), listFile);
    other.reloadFiles();

    assertThatThrownBy(() -> credential.verifyCertificate(original))
        .hasMessageContaining("revoked");
    assertThatThrownBy(() -> other.verifyCertificate(original)).hasMessageContaining("revoked");
  }

  @Test
  void revocationListIsValidOnAClientWithASlowClock() throws Exception {
    Path listFile = root.resolve(RevocationList.FILE_NAME);
    authority.revokeCertificate(original.getSerialNumber(), listFile);

    try (InputStream input = Files.newInputStream(listFile)) {
      X509CRL list = (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(input);
      assertThat(list.getThisUpdate()).isBefore(Instant.now().minus(Duration.ofHours(23)));
    }
  }

  @Test
  void refusesRevocationListOfAnotherAuthority() throws Exception {
    CertificateAuthority.createAuthority(root.resolve("foreign"))
        .revokeCertificate(original.getSerialNumber(), root.resolve(RevocationList.FILE_NAME));

    credential.reloadFiles();

    credential.verifyCertificate(original);
    assertThatThrownBy(() -> Credential.readDirectory(root.resolve("live")))
        .hasMessageContaining("not a revocation list of this cluster's authority");
  }

  @Test
  void keepsDistinguishedNameSyntaxInNameAsText() throws IOException {
    for (String name : List.of("x,OU=manager", "x+OU=manager", "#0c0161", "\\x", "Süd 1")) {
      Identity identity = new Identity(Identity.Kind.VIEWER, name);
      assertThat(authority.issueCredential(identity, root.resolve("other")).identity())
          .isEqualTo(identity);
    }
  }

  @Test
  void adoptsRotationOnceTheAuthorityFileIsComplete() throws IOException {
    Credential next = authority.issueCredential(IDENTITY, root.resolve("live"));
    Path authorityFile = root.resolve("live/authority.pem");
    byte[] content = Files.readAllBytes(authorityFile);
    Files.write(authorityFile, new byte[0]);
    credential.reloadFiles();

    Files.write(authorityFile, content);
    credential.reloadFiles();

    assertThat(credential.certificate()).isEqualTo(next.certificate());
  }
}
