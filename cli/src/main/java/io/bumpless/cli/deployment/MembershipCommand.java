package io.bumpless.cli.deployment;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.CommandException;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.CertificateAuthority;
import io.bumpless.runtime.security.CertificateAuthority.IssuedCertificate;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/**
 * Writes the next revision of the cluster file, and the credential of the machine that it
 * introduces. It needs no leader, so it can replace the managers of a lost majority.
 */
abstract class MembershipCommand implements Callable<Integer> {
  record Result(
      String node,
      String host,
      int port,
      long revision,
      String clusterFile,
      @Nullable String hostDirectory,
      boolean isPublished) {}

  @Mixin MachineOptions machine;
  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  /** Validates the request and returns the new entry, without changing any file. */
  abstract Member createMember(Cluster cluster, List<IssuedCertificate> certificates);

  @Override
  public final Integer call() throws IOException {
    ClusterDirectory directory = clusterOptions.openDirectory();
    CertificateAuthority authority = directory.readAuthority();
    try (Closeable _ = directory.lockMembership()) {
      Cluster cluster = directory.readCluster();
      Member member = createMember(cluster, authority.listCertificates());
      directory.writeMember(member);
      String hostDirectory = updateBundles(directory, cluster, member);
      ClusterFileSync.Publication publication = ClusterFileSync.publishFiles(directory);
      Result result =
          new Result(
              member.name(),
              member.host(),
              member.port(),
              member.revision(),
              directory.getClusterFile().toString(),
              hostDirectory,
              publication.isPublished());
      output.printResult(result, () -> formatResult(result, publication.description()));
    }
    return ExitCode.SUCCESS;
  }

  static Member getMember(Cluster cluster, String nodeName) {
    return cluster
        .findMember(nodeName)
        .orElseThrow(
            () ->
                new CommandException(
                    ExitCode.INVALID_INPUT, "the cluster has no node " + nodeName));
  }

  /** Returns the bundle of the host of {@code member}, or null if the cluster has no bundles. */
  private static @Nullable String updateBundles(
      ClusterDirectory directory, Cluster previous, Member member) throws IOException {
    if (!Files.isDirectory(HostBundles.getHostsDirectory(directory))) {
      return null;
    }
    for (Member replaced : previous.members()) {
      if (replaced.name().equals(member.name())) {
        HostBundles.deleteNode(directory, replaced);
      }
    }
    return HostBundles.writeBundles(directory, directory.readCluster())
        .resolve(member.host())
        .toString();
  }

  private static String formatResult(Result result, String publication) {
    return "Revision %d of the cluster file has %s at %s:%d. %s\n"
            .formatted(result.revision, result.node, result.host, result.port, publication)
        + (result.hostDirectory == null
            ? "Start it with `bumpless node start " + result.node + "`."
            : "Install %s as /etc/bumpless on %s.".formatted(result.hostDirectory, result.host));
  }
}
