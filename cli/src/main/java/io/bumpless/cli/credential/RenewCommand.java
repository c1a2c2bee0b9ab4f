package io.bumpless.cli.credential;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.cli.operator.DurationConverter;
import io.bumpless.client.operator.OperatorClient;
import io.bumpless.protocol.api.Renewals;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.security.CertificateAuthority.IssuedCertificate;
import io.bumpless.runtime.security.CertificateAuthority.RenewedCertificate;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.RenewalRequest;
import java.io.Closeable;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bumpless credential renew}. */
@Command(
    name = "renew",
    description =
        "Sign the certificates that nodes have requested, and warn of others that expire soon. Run it from a timer.")
final class RenewCommand implements Callable<Integer> {
  private record Result(List<String> renewed, List<String> problems) {}

  @Mixin private ClusterOptions cluster;
  @Mixin private OutputOptions output;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "The time between two nodes, in which the first replaces its connections. Default: 1m.")
  private Duration interval = Duration.ofMinutes(1);

  private final Result result = new Result(new ArrayList<>(), new ArrayList<>());

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(cluster.getDirectory());
    Credential administrator = directory.readCredential(ClusterDirectory.ADMINISTRATOR);
    if (RenewalRequest.isDue(administrator.certificate(), Instant.now())) {
      administrator = directory.issueCredential(administrator.identity());
    }
    try (var client = new OperatorClient(directory.readCluster(), administrator, Duration.ZERO)) {
      SortedMap<String, String> requests =
          client.exchangeRenewals(new Renewals(new TreeMap<>())).textsByNode();
      for (Map.Entry<String, String> request : requests.entrySet()) {
        if (!result.renewed.isEmpty()) {
          Thread.sleep(interval);
        }
        renewCertificate(directory, client, request.getKey(), request.getValue());
      }
    }
    addExpiringNames(directory);
    output.printResult(
        result,
        () ->
            Stream.concat(
                    result.renewed.stream().map(node -> "Renewed the certificate of " + node + "."),
                    result.problems.stream())
                .collect(Collectors.joining("\n")));
    return result.problems.isEmpty() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  /** The lock keeps a revocation of the node's name from missing the new certificate. */
  private void renewCertificate(
      ClusterDirectory directory, OperatorClient client, String node, String request)
      throws IOException {
    RenewedCertificate renewed;
    try (Closeable _ = directory.lockMembership()) {
      renewed = directory.readAuthority().renewCertificate(node, request);
    } catch (CertificateException e) {
      result.problems.add("Refused the request of " + node + ": " + e.getMessage() + ".");
      return;
    }
    client.exchangeRenewals(new Renewals(new TreeMap<>(Map.of(node, renewed.text()))));
    result.renewed.add(node);
    if (renewed.isRepeated()) {
      result.problems.add(
          node + " has not adopted its renewed certificate yet. Its log has the cause.");
    }
  }

  private void addExpiringNames(ClusterDirectory directory) throws IOException {
    Instant limit = Instant.now().plus(Credential.EXPIRY_WARNING_TIME);
    SortedMap<String, Instant> expiriesByName = new TreeMap<>();
    for (IssuedCertificate issued : directory.readAuthority().listCertificates()) {
      if (!issued.isRevoked()) {
        expiriesByName.put(issued.name(), Instant.parse(issued.expiry()));
      }
    }
    expiriesByName.forEach(
        (name, expiry) -> {
          if (expiry.isBefore(limit) && !result.renewed.contains(name)) {
            result.problems.add(
                "The certificate of %s is valid only until %s. Rotate or revoke it."
                    .formatted(name, expiry));
          }
        });
  }
}
