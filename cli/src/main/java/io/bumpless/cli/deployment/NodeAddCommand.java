package io.bumpless.cli.deployment;

import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.model.NodeRole;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.CertificateAuthority.IssuedCertificate;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code bumpless node add}. */
@Command(name = "add", description = "Add a worker or gateway to a running cluster.")
public final class NodeAddCommand extends MembershipCommand {
  static final String FIXED_MANAGER_COUNT_ERROR =
      "the manager count is fixed; `bumpless node replace` moves a manager to another machine";

  @Parameters(index = "0", paramLabel = "ROLE", description = "worker or gateway.")
  private NodeRole role;

  @Parameters(index = "1", paramLabel = "NODE", description = "The new node's name.")
  private String nodeName;

  @Override
  Member createMember(Cluster cluster, List<IssuedCertificate> certificates) {
    if (role == NodeRole.MANAGER) {
      throw new CommandException(ExitCode.INVALID_INPUT, FIXED_MANAGER_COUNT_ERROR);
    }
    if (cluster.findMember(nodeName).isPresent()) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "the cluster already has a node " + nodeName);
    }
    if (cluster.isRemoved(nodeName)) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "a removed node had the name " + nodeName + "; choose another");
    }
    if (certificates.stream().anyMatch(each -> each.name().equals(nodeName) && !each.isRevoked())) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          nodeName + " already has a certificate; revoke it or choose another name");
    }
    return machine.createMember(cluster, nodeName, role);
  }
}
