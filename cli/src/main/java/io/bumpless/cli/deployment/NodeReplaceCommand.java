package io.bumpless.cli.deployment;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.doctor.NodeChecks;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.CertificateAuthority.IssuedCertificate;
import java.math.BigInteger;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bumpless node replace}. */
@Command(
    name = "replace",
    description =
        "Give a dead node's name and work to a new machine, and revoke the old machine's certificates.")
public final class NodeReplaceCommand extends MembershipCommand {
  @Parameters(paramLabel = "NODE", description = "A manager, gateway or worker.")
  private String nodeName;

  @Option(
      names = "--force",
      description = "Replace the node although its port accepts connections.")
  private boolean isForced;

  @Override
  Member createMember(Cluster cluster, List<IssuedCertificate> certificates) {
    Member previous = getMember(cluster, nodeName);
    if (!isForced && NodeChecks.isReachable(previous)) {
      throw new CommandException(
          ExitCode.FAILURE,
          "%s still accepts connections at %s:%d; stop it, or pass --force"
              .formatted(nodeName, previous.host(), previous.port()));
    }
    return machine.replaceMember(
        cluster,
        previous,
        certificates.stream()
            .filter(each -> each.name().equals(nodeName))
            .map(each -> new BigInteger(each.serial(), 16))
            .toList());
  }
}
