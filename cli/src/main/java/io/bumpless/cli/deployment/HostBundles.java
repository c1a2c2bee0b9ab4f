package io.bumpless.cli.deployment;

import io.bumpless.cli.Text;
import io.bumpless.model.file.DurableFiles;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Writes, per host, the only files that it needs: the cluster file, the revocations, and its nodes'
 * credentials and units.
 */
public final class HostBundles {
  private static final String UNIT =
      """
      [Unit]
      Description=bumpless %1$s
      Wants=network-online.target time-sync.target
      After=network-online.target time-sync.target
      StartLimitIntervalSec=0

      [Service]
      User=bumpless
      StateDirectory=bumpless/%1$s
      StateDirectoryMode=0700
      ExecStart=/opt/bumpless/bin/bumpless-node %2$s /etc/bumpless %1$s /var/lib/bumpless/%1$s
      Restart=always
      RestartSec=1
      SuccessExitStatus=143
      LimitNOFILE=65536
      LimitRTPRIO=2
      LimitNICE=-5
      NoNewPrivileges=yes
      PrivateTmp=yes
      ProtectHome=yes
      ProtectSystem=strict
      ReadWritePaths=/etc/bumpless/credentials/%1$s

      [Install]
      WantedBy=multi-user.target
      """;

  private HostBundles() {}

  /** Returns the directory that has one subdirectory per host. */
  static Path writeBundles(ClusterDirectory directory, Cluster cluster) throws IOException {
    Path hostsDirectory = getHostsDirectory(directory);
    for (Member node : cluster.members()) {
      ClusterDirectory bundle = new ClusterDirectory(hostsDirectory.resolve(node.host()));
      Path credentialDirectory = directory.getCredentialDirectory(node.name());
      // An administrator may keep a node's key only on that node's machine.
      if (Files.isDirectory(credentialDirectory)) {
        copyCredential(credentialDirectory, bundle.getCredentialDirectory(node.name()));
      }
      DurableFiles.copyFile(directory.getClusterFile(), bundle.getClusterFile());
      DurableFiles.writeFile(
          getUnitFile(bundle, node),
          UNIT.formatted(node.name(), Text.formatEnum(node.role()))
              .getBytes(StandardCharsets.UTF_8));
    }
    updateRevocations(directory);
    return hostsDirectory;
  }

  /**
   * Brings up to date the bundles of a cluster of an earlier release, whose {@code credential}
   * commands left them unchanged. It writes only files that differ.
   */
  public static void repairBundles(ClusterDirectory directory) throws IOException {
    if (!Files.isDirectory(getHostsDirectory(directory))
        || !Files.isWritable(getHostsDirectory(directory))) {
      return;
    }
    Cluster cluster = directory.readCluster();
    if (!cluster.authorityFingerprint().isEmpty()) {
      return;
    }
    for (Member node : cluster.members()) {
      ClusterDirectory bundle =
          new ClusterDirectory(getHostsDirectory(directory).resolve(node.host()));
      Path source = directory.getCredentialDirectory(node.name());
      Path target = bundle.getCredentialDirectory(node.name());
      if (Files.isDirectory(target)) {
        if (isOutdated(source.resolve("key.pem"), target.resolve("key.pem"))
            || isOutdated(source.resolve("certificate.pem"), target.resolve("certificate.pem"))) {
          copyCredential(source, target);
        }
        if (isOutdated(directory.getRevocationFile(), bundle.getRevocationFile())) {
          DurableFiles.copyFile(directory.getRevocationFile(), bundle.getRevocationFile());
        }
      }
    }
  }

  /** Copies the revocation list to every bundle. Returns true if one of them was outdated. */
  public static boolean updateRevocations(ClusterDirectory directory) throws IOException {
    boolean wasOutdated = false;
    if (Files.isDirectory(getHostsDirectory(directory))
        && Files.exists(directory.getRevocationFile())) {
      try (Stream<Path> bundles = Files.list(getHostsDirectory(directory))) {
        for (Path bundle : bundles.filter(Files::isDirectory).toList()) {
          wasOutdated |=
              DurableFiles.copyFile(
                  directory.getRevocationFile(), new ClusterDirectory(bundle).getRevocationFile());
        }
      }
    }
    return wasOutdated;
  }

  /** Copies the credential {@code name} to the bundle of its host, if it is a node's. */
  public static void updateCredential(ClusterDirectory directory, String name) throws IOException {
    for (Member node : directory.readCluster().members()) {
      Path bundle = getHostsDirectory(directory).resolve(node.host());
      if (node.name().equals(name) && Files.isDirectory(bundle)) {
        copyCredential(
            directory.getCredentialDirectory(name),
            new ClusterDirectory(bundle).getCredentialDirectory(name));
      }
    }
  }

  /**
   * Deletes the credential and unit of a replaced {@code node} from the bundle of its former host.
   */
  static void deleteNode(ClusterDirectory directory, Member node) throws IOException {
    ClusterDirectory bundle =
        new ClusterDirectory(getHostsDirectory(directory).resolve(node.host()));
    Files.deleteIfExists(getUnitFile(bundle, node));
    Path credentialDirectory = bundle.getCredentialDirectory(node.name());
    if (Files.isDirectory(credentialDirectory)) {
      try (Stream<Path> files = Files.list(credentialDirectory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(credentialDirectory);
    }
  }

  static Path getHostsDirectory(ClusterDirectory directory) {
    return directory.path().resolve("hosts");
  }

  public static Path getUnitFile(ClusterDirectory bundle, Member node) {
    return bundle.path().resolve("bumpless-" + node.name() + ".service");
  }

  private static boolean isOutdated(Path source, Path copy) throws IOException {
    return Files.exists(source) && (Files.notExists(copy) || Files.mismatch(source, copy) >= 0);
  }

  private static void copyCredential(Path source, Path target) throws IOException {
    try (Stream<Path> files = Files.list(source)) {
      for (Path file : files.toList()) {
        DurableFiles.copyFile(file, target.resolve(source.relativize(file)));
      }
    }
  }
}
