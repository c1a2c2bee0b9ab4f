package io.bumpless.cli;

import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.Credential;
import java.io.IOException;
import java.security.cert.CertificateException;
import picocli.CommandLine.Option;

/** The mixin that selects the credential of a person or a program. */
public final class UserOptions {
  @Option(
      names = "--user",
      paramLabel = "NAME",
      defaultValue = "${env:BUMPLESS_USER:-" + ClusterDirectory.ADMINISTRATOR + "}",
      description = "The credential to use. Default: BUMPLESS_USER, or administrator.")
  private String user;

  public Credential readCredential(ClusterDirectory directory) {
    try {
      Credential credential = directory.readCredential(user);
      // A node ends the handshake of such a certificate, which looks like an outage.
      credential.recheckCertificate(credential.certificate());
      return credential;
    } catch (CertificateException e) {
      throw new CommandException(ExitCode.FAILURE, "--user " + user + ": " + e.getMessage());
    } catch (IOException | IllegalArgumentException e) {
      throw new CommandException(ExitCode.INVALID_INPUT, "--user " + user + ": " + e.getMessage());
    }
  }
}
