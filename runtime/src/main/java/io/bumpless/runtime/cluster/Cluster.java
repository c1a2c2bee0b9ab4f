package io.bumpless.runtime.cluster;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.file.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nodes of a cluster and their addresses: the content of the cluster file.
 *
 * @param authorityFingerprint identifies the certificate authority; empty in a file without it
 * @param removedMembers the former nodes, each with the revision that has removed it
 */
public record Cluster(
    List<Member> members,
    List<Topology.Link> links,
    String authorityFingerprint,
    List<Member> removedMembers) {
  public static final int FORMAT_VERSION = 1;
  public static final String FILE_NAME = "cluster.properties";

  public Cluster {
    members = List.copyOf(members);
    links = List.copyOf(links);
    removedMembers = List.copyOf(removedMembers);
    Set<String> names = new HashSet<>();
    for (Member member : concatenate(members, removedMembers)) {
      if (!names.add(member.name())) {
        throw new IllegalArgumentException("node " + member.name() + " is listed twice");
      }
    }
  }

  /** Creates a cluster that has no certificate authority yet. */
  public Cluster(List<Member> members, List<Topology.Link> links) {
    this(members, links, "", List.of());
  }

  public static Cluster readFile(Path file) throws IOException {
    String text = Files.readString(file);
    try {
      return ClusterFileFormat.parseText(text);
    } catch (IOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  public void writeFile(Path file) throws IOException {
    DurableFiles.writeFile(
        file, ClusterFileFormat.formatText(this).getBytes(StandardCharsets.UTF_8));
  }

  public Optional<Member> findMember(String name) {
    return members.stream().filter(member -> member.name().equals(name)).findFirst();
  }

  public Member getMember(String name) {
    return findMember(name)
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node " + name));
  }

  public boolean isRemoved(String name) {
    return removedMembers.stream().anyMatch(member -> member.name().equals(name));
  }

  public List<Member> getMembers(NodeRole role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  /** Returns a number that grows with each added, replaced or removed node. */
  public long getRevision() {
    return listKnownMembers().stream().mapToLong(Member::revision).max().orElse(0);
  }

  /** Returns this cluster with {@code member} added, or in place of the node with its name. */
  public Cluster withMember(Member member) {
    Map<String, Member> membersByName = new LinkedHashMap<>();
    members.forEach(each -> membersByName.put(each.name(), each));
    membersByName.put(member.name(), member);
    return new Cluster(
        List.copyOf(membersByName.values()), links, authorityFingerprint, removedMembers);
  }

  /** Returns the next revision, which lacks the node {@code name}. */
  public Cluster withoutMember(String name) {
    List<Member> removals =
        concatenate(removedMembers, List.of(getMember(name).withRevision(getRevision() + 1)));
    return new Cluster(
        members.stream().filter(member -> !member.name().equals(name)).toList(),
        links,
        authorityFingerprint,
        removals);
  }

  /**
   * Returns the revision {@code newer}, with this one's entries of the nodes that it has not
   * replaced. Their addresses may be edited for this machine.
   */
  Cluster withUpdates(Cluster newer) {
    List<Member> merged =
        newer.members.stream()
            .map(
                member ->
                    findMember(member.name())
                        .filter(own -> own.revision() == member.revision())
                        .orElse(member))
            .toList();
    return new Cluster(merged, links, authorityFingerprint, newer.removedMembers);
  }

  /** Throws if {@code successor} changes a role or the managers, or drops a node unrecorded. */
  void checkSuccessor(Cluster successor) throws IOException {
    for (NodeRole role : NodeRole.values()) {
      List<String> oldNames = getTopology().getNames(role);
      List<String> newNames = successor.getTopology().getNames(role);
      Set<String> lostNames = new HashSet<>(oldNames);
      newNames.forEach(lostNames::remove);
      boolean isValid =
          role == NodeRole.MANAGER
              ? lostNames.isEmpty() && newNames.size() == oldNames.size()
              : lostNames.stream().allMatch(successor::isRemoved);
      if (!isValid) {
        throw new IOException(
            "the nodes with role=%s cannot change from %s to %s"
                .formatted(role, oldNames, newNames));
      }
    }
  }

  public Topology getTopology() {
    return new Topology(convertToNodes(members), links, convertToNodes(removedMembers));
  }

  List<Member> listKnownMembers() {
    return concatenate(members, removedMembers);
  }

  private static List<Topology.Node> convertToNodes(List<Member> members) {
    return members.stream()
        .map(
            each ->
                new Topology.Node(
                    each.name(), each.role(), each.zone(), each.memoryBytes(), each.revision()))
        .toList();
  }

  private static List<Member> concatenate(List<Member> first, List<Member> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
