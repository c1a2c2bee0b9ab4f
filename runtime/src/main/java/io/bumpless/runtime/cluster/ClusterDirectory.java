package io.bumpless.runtime.cluster;

import io.bumpless.model.NodeRole;
import io.bumpless.model.file.DurableFiles;
import io.bumpless.runtime.security.CertificateAuthority;
import io.bumpless.runtime.security.Credential;
import io.bumpless.runtime.security.Identity;
import io.bumpless.runtime.security.RevocationList;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The files of a cluster on one machine: the cluster file, the credentials that this machine may
 * use, and the data directories of its nodes.
 */
public record ClusterDirectory(Path path) {

  /** The name of the credential with which the creator of a cluster administers it. */
  public static final String ADMINISTRATOR = "administrator";

  /** The name of the credential that sends and receives for every substation. */
  public static final String CONCENTRATOR = "concentrator";

  /**
   * Writes the cluster file, a new certificate authority, and a credential for each node, for
   * {@link #ADMINISTRATOR} and for {@link #CONCENTRATOR}.
   */
  public void createCluster(Cluster cluster) throws IOException {
    DurableFiles.createDirectories(path);
    CertificateAuthority authority = CertificateAuthority.createAuthority(getAuthorityDirectory());
    List<Identity> identities = new ArrayList<>();
    identities.add(new Identity(Identity.Kind.ADMINISTRATOR, ADMINISTRATOR));
    identities.add(new Identity(Identity.Kind.CONCENTRATOR, CONCENTRATOR));
    for (Member member : cluster.members()) {
      identities.add(new Identity(Identity.Kind.fromRole(member.role()), member.name()));
    }
    for (Identity identity : identities) {
      issueCredential(authority, cluster, identity, CertificateAuthority.CREDENTIAL_LIFETIME);
    }
    new Cluster(cluster.members(), cluster.links(), readAuthorityFingerprint(cluster), List.of())
        .writeFile(getClusterFile());
  }

  public Cluster readCluster() throws IOException {
    return Cluster.readFile(getClusterFile());
  }

  public Credential readCredential(String name) throws IOException {
    return Credential.readDirectory(getCredentialDirectory(name));
  }

  /** Issues a further credential. Only the machine that created the cluster can. */
  public Credential issueCredential(Identity identity) throws IOException {
    return issueCredential(identity, CertificateAuthority.CREDENTIAL_LIFETIME);
  }

  /** Issues a credential with a new key, replacing the files of any that has the same name. */
  public Credential issueCredential(Identity identity, Duration lifetime) throws IOException {
    return issueCredential(readAuthority(), readCluster(), identity, lifetime);
  }

  /**
   * Adds or replaces a node: issues its credential, revokes those of its predecessors, and writes
   * the cluster file last, so that running processes never see an incomplete replacement.
   */
  public void writeMember(Member member) throws IOException {
    Cluster cluster = readCluster().withMember(member);
    Identity identity = new Identity(Identity.Kind.fromRole(member.role()), member.name());
    issueCredential(readAuthority(), cluster, identity, CertificateAuthority.CREDENTIAL_LIFETIME);
    for (BigInteger serial : member.revokedSerials()) {
      revokeCertificate(serial);
    }
    writeSignedCluster(cluster);
  }

  /** Revokes the certificates of the node {@code name}, and then drops it from the cluster file. */
  public void removeMember(String name) throws IOException {
    for (CertificateAuthority.IssuedCertificate issued : readAuthority().listCertificates()) {
      if (issued.name().equals(name)) {
        revokeCertificate(new BigInteger(issued.serial(), 16));
      }
    }
    writeSignedCluster(readCluster().withoutMember(name));
  }

  /** Waits until no other command edits the nodes. Only the authority's machine can. */
  public Closeable lockMembership() throws IOException {
    checkAuthorityExists();
    FileChannel channel =
        FileChannel.open(
            getAuthorityDirectory().resolve(".membership.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      channel.lock();
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
    return channel;
  }

  /** Revokes a certificate for every process that uses a credential of this directory. */
  public void revokeCertificate(BigInteger serial) throws IOException {
    readAuthority().revokeCertificate(serial, getRevocationFile());
  }

  /** Writes the authority's revocation list again. Returns true if it was outdated. */
  public boolean publishRevocations() throws IOException {
    return readAuthority().publishRevocations(getRevocationFile());
  }

  /**
   * Returns the fingerprint of the authority on this machine, or else that of {@code cluster},
   * which may be empty.
   */
  public String readAuthorityFingerprint(Cluster cluster) throws IOException {
    return CertificateAuthority.readFingerprint(getAuthorityDirectory())
        .orElse(cluster.authorityFingerprint());
  }

  public CertificateAuthority readAuthority() throws IOException {
    checkAuthorityExists();
    return CertificateAuthority.readDirectory(getAuthorityDirectory());
  }

  public Path getRevocationFile() {
    return path.resolve("credentials").resolve(RevocationList.FILE_NAME);
  }

  public Path getClusterFile() {
    return path.resolve(Cluster.FILE_NAME);
  }

  public Path getAuthorityDirectory() {
    return path.resolve("authority");
  }

  public Path getCredentialDirectory(String name) {
    if (name.isBlank()
        || name.contains("/")
        || name.startsWith(".")
        || name.equals(RevocationList.FILE_NAME)) {
      throw new IllegalArgumentException("credential name '" + name + "' is not a file name");
    }
    return path.resolve("credentials").resolve(name);
  }

  public Path getDataDirectory(String nodeName) {
    return path.resolve("data").resolve(nodeName);
  }

  private void checkAuthorityExists() throws IOException {
    if (!Files.isDirectory(getAuthorityDirectory())) {
      throw new IOException("there is no certificate authority at " + getAuthorityDirectory());
    }
  }

  private void writeSignedCluster(Cluster cluster) throws IOException {
    String text = readAuthority().signText(ClusterFileFormat.formatText(cluster));
    DurableFiles.writeFile(getClusterFile(), text.getBytes(StandardCharsets.UTF_8));
  }

  private Credential issueCredential(
      CertificateAuthority authority, Cluster cluster, Identity identity, Duration lifetime)
      throws IOException {
    String name = identity.name();
    List<String> hosts =
        cluster.getMembers(NodeRole.MANAGER).stream()
            .filter(manager -> identity.equals(new Identity(Identity.Kind.MANAGER, manager.name())))
            .flatMap(manager -> Stream.of(name, manager.host()))
            .toList();
    return authority.issueCredential(
        identity, getCredentialDirectory(name), Instant.now().plus(lifetime), hosts);
  }
}
