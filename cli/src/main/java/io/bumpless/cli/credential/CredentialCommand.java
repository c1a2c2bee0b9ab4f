package io.bumpless.cli.credential;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.cli.Text;
import io.bumpless.cli.deployment.ClusterFileSync;
import io.bumpless.cli.deployment.HostBundles;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.CertificateAuthority.IssuedCertificate;
import io.bumpless.runtime.security.Identity;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of the certificate authority. Only {@code renew} needs a running cluster. */
@Command(
    name = "credential",
    description = "Issue, renew, rotate, revoke and list certificates.",
    subcommands = RenewCommand.class)
public final class CredentialCommand {
  private static final int MAX_LIFETIME_DAYS = 3_650;
  private static final String DAYS_DESCRIPTION = "Lifetime of the certificate. Default: 365.";

  @Command(name = "issue", description = "Issue the credential of a new identity.")
  void issueCredential(
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "KIND", description = "One of: ${COMPLETION-CANDIDATES}.")
          Identity.Kind kind,
      @Parameters(paramLabel = "NAME", description = "The node, substation or person.") String name,
      @Option(
              names = "--days",
              paramLabel = "DAYS",
              defaultValue = "365",
              description = DAYS_DESCRIPTION)
          int lifetimeDays)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(cluster.getDirectory());
    if (!findUnrevokedCertificates(directory, name).isEmpty()) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, name + " already has a certificate; rotate or revoke it");
    }
    writeCredential(directory, new Identity(kind, name), lifetimeDays, output);
  }

  @Command(
      name = "rotate",
      description =
          "Replace a key and certificate. A running process adopts them, and the previous ones stay valid until they are revoked.")
  void rotateCredential(
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "NAME", description = "The node, substation or person.") String name,
      @Option(
              names = "--days",
              paramLabel = "DAYS",
              defaultValue = "365",
              description = DAYS_DESCRIPTION)
          int lifetimeDays)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(cluster.getDirectory());
    Identity.Kind kind = requireUnrevokedCertificates(directory, name).getLast().kind();
    writeCredential(directory, new Identity(kind, name), lifetimeDays, output);
  }

  @Command(name = "revoke", description = "Revoke every certificate of a name, permanently.")
  void revokeCertificates(
      @Mixin ClusterOptions cluster,
      @Mixin OutputOptions output,
      @Parameters(paramLabel = "NAME", description = "The node, substation or person.") String name,
      @Option(
              names = "--keep-current",
              description = "Revoke only the certificates that a rotation has replaced.")
          boolean keepsCurrent)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(cluster.getDirectory());
    List<String> serials = new ArrayList<>();
    // An interrupted command may have revoked the certificates without publishing the list.
    boolean wasOutdated = directory.publishRevocations();
    wasOutdated |= HostBundles.updateRevocations(directory);
    boolean isResumed =
        wasOutdated
            && directory.readAuthority().listCertificates().stream()
                .anyMatch(each -> each.name().equals(name));
    try (Closeable _ = directory.lockMembership()) {
      List<IssuedCertificate> certificates =
          isResumed
              ? findUnrevokedCertificates(directory, name)
              : requireUnrevokedCertificates(directory, name);
      certificates.forEach(each -> serials.add(each.serial()));
      if (keepsCurrent) {
        serials.remove(findCurrentSerial(directory, name));
      }
      for (String serial : serials) {
        directory.revokeCertificate(new BigInteger(serial, 16));
      }
    }
    HostBundles.updateRevocations(directory);
    Path file = directory.getRevocationFile();
    ClusterFileSync.Publication publication = ClusterFileSync.publishFiles(directory);
    output.printResult(
        Map.of(
            "revoked_serials",
            serials,
            "revocation_file",
            file.toString(),
            "is_published",
            publication.isPublished()),
        () ->
            serials.isEmpty() && !isResumed
                ? name + " has no replaced certificate."
                : "Revoked %d certificate(s) of %s. %s"
                    .formatted(serials.size(), name, publication.description()));
  }

  @Command(name = "list", description = "List every issued certificate.")
  void listCertificates(@Mixin ClusterOptions cluster, @Mixin OutputOptions output)
      throws IOException {
    List<IssuedCertificate> certificates =
        new ClusterDirectory(cluster.getDirectory()).readAuthority().listCertificates();
    output.printResult(
        certificates,
        () ->
            certificates.stream()
                .map(CredentialCommand::formatCertificate)
                .collect(Collectors.joining("\n")));
  }

  /** A node that has renewed its certificate no longer uses the one in {@code directory}. */
  private static String findCurrentSerial(ClusterDirectory directory, String name)
      throws IOException {
    X509Certificate current = directory.readCredential(name).certificate();
    if (directory.readAuthority().hasLaterCertificate(current)) {
      throw new CommandException(
          ExitCode.FAILURE,
          name + " has renewed its certificate since its last rotation; rotate it first");
    }
    return current.getSerialNumber().toString(16);
  }

  private static String formatCertificate(IssuedCertificate certificate) {
    return "%-24s %-13s %32s  %s"
        .formatted(
            certificate.name(),
            Text.formatEnum(certificate.kind()),
            certificate.serial(),
            certificate.isRevoked() ? "revoked" : "expires " + certificate.expiry());
  }

  private static void writeCredential(
      ClusterDirectory directory, Identity identity, int lifetimeDays, OutputOptions output)
      throws IOException {
    CommandException.checkRange("--days", lifetimeDays, 1, MAX_LIFETIME_DAYS);
    try {
      directory.issueCredential(identity, Duration.ofDays(lifetimeDays));
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.INVALID_INPUT, String.valueOf(e.getMessage()));
    }
    HostBundles.updateCredential(directory, identity.name());
    Path path = directory.getCredentialDirectory(identity.name());
    output.printResult(
        Map.of("directory", path.toString()),
        () -> "Wrote " + path + ". Copy it to the machine that uses it.");
  }

  private static List<IssuedCertificate> requireUnrevokedCertificates(
      ClusterDirectory directory, String name) throws IOException {
    List<IssuedCertificate> certificates = findUnrevokedCertificates(directory, name);
    if (certificates.isEmpty()) {
      throw new CommandException(ExitCode.INVALID_INPUT, name + " has no unrevoked certificate");
    }
    return certificates;
  }

  private static List<IssuedCertificate> findUnrevokedCertificates(
      ClusterDirectory directory, String name) throws IOException {
    return directory.readAuthority().listCertificates().stream()
        .filter(each -> each.name().equals(name) && !each.isRevoked())
        .toList();
  }
}
