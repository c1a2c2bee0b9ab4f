package io.bumpless.cli.deployment;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.security.CertificateAuthority;
import io.bumpless.runtime.security.CertificateAuthority.IssuedCertificate;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/**
 * Writes the next revision of the cluster file, and the credential of the machine that it
 * introduces. It uses local files only, so it works while no manager leads.
 */
abstract class MembershipCommand implements Callable<Integer> {
  record Result(
      String node,
      String host,
      int port,
      long revision,
      String clusterFile,
      @Nullable String hostDirectory) {}

  @Mixin MachineOptions machine;
  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  /** Validates the request and returns the new entry, without changing any file. */
  abstract Member createMember(Cluster cluster, List<IssuedCertificate> certificates);

  @Override
  public final Integer call() throws IOException {
    ClusterDirectory directory = clusterOptions.openDirectory();
    CertificateAuthority authority = directory.readAuthority();
    try (FileChannel lock =
        FileChannel.open(
            directory.getAuthorityDirectory().resolve(".membership.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      lock.lock();
      Cluster cluster = directory.readCluster();
      Member member = createMember(cluster, authority.listCertificates());
      directory.writeMember(member);
      Result result =
          new Result(
              member.name(),
              member.host(),
              member.port(),
              member.revision(),
              directory.getClusterFile().toString(),
              updateBundles(directory, cluster, member));
      output.printResult(result, () -> formatResult(result));
    }
    return ExitCode.SUCCESS;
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

  private static String formatResult(Result result) {
    return "Revision %d of the cluster file has %s at %s:%d.\n"
            .formatted(result.revision, result.node, result.host, result.port)
        + (result.hostDirectory == null
            ? "Start it with `bumpless node start " + result.node + "`."
            : "Copy %s to every machine, and install %s as /etc/bumpless on %s."
                .formatted(result.clusterFile, result.hostDirectory, result.host));
  }
}
