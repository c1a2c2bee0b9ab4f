package io.bumpless.runtime.cluster;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.file.DurableFiles;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The nodes of a cluster and their addresses: the content of the cluster file.
 *
 * @param authorityFingerprint identifies the certificate authority; empty in a file without it
 */
public record Cluster(
    List<Member> members, List<Topology.Link> links, String authorityFingerprint) {
  public static final int FORMAT_VERSION = 1;

  public Cluster {
    members = List.copyOf(members);
    links = List.copyOf(links);
    Set<String> names = new HashSet<>();
    for (Member member : members) {
      if (!names.add(member.name())) {
        throw new IllegalArgumentException("node " + member.name() + " is listed twice");
      }
    }
  }

  /** Creates a cluster that has no certificate authority yet. */
  public Cluster(List<Member> members, List<Topology.Link> links) {
    this(members, links, "");
  }

  /**
   * Reads a cluster file. It has the format of {@link Properties}, which costs no start-up time.
   */
  public static Cluster readFile(Path file) throws IOException {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(Files.readString(file).replace("\uFEFF", "")));
      long version = getNumber(properties, "format_version");
      if (version != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "format_version is " + version + "; this build reads version " + FORMAT_VERSION);
      }
      List<Member> members = new ArrayList<>();
      for (String name : getText(properties, "nodes").split("\\s+", -1)) {
        members.add(readMember(properties, name));
      }
      List<Topology.Link> links = new ArrayList<>();
      while (properties.containsKey("link." + links.size() + ".delay_us")) {
        String prefix = "link." + links.size();
        links.add(
            new Topology.Link(
                getText(properties, prefix + ".first_zone"),
                getText(properties, prefix + ".second_zone"),
                getNumber(properties, prefix + ".delay_us")));
      }
      return new Cluster(members, links, properties.getProperty("authority_sha256", "").strip());
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  public void writeFile(Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("format_version=" + FORMAT_VERSION);
    if (!authorityFingerprint.isEmpty()) {
      lines.add("authority_sha256=" + authorityFingerprint);
    }
    lines.add("nodes=" + members.stream().map(Member::name).collect(Collectors.joining(" ")));
    for (Member member : members) {
      String prefix = "node." + member.name();
      lines.add("");
      lines.add(prefix + ".role=" + member.role().name().toLowerCase(Locale.ROOT));
      if (member.revision() != 0) {
        // These optional keys precede required ones, so a truncated copy cannot lack only them.
        lines.add(prefix + ".revision=" + member.revision());
        lines.add(
            prefix
                + ".revoked_serials="
                + member.revokedSerials().stream()
                    .map(serial -> serial.toString(16))
                    .collect(Collectors.joining(" ")));
      }
      lines.add(prefix + ".zone=" + member.zone());
      lines.add(prefix + ".memory_bytes=" + member.memoryBytes());
      lines.add(prefix + ".host=" + member.host());
      lines.add(prefix + ".port=" + member.port());
      if (member.role() == NodeRole.MANAGER) {
        lines.add(prefix + ".raft_port=" + member.raftPort());
        lines.add(prefix + ".http_port=" + member.httpPort());
      }
    }
    for (int index = 0; index < links.size(); index++) {
      lines.add("");
      lines.add("link." + index + ".first_zone=" + links.get(index).firstZone());
      lines.add("link." + index + ".second_zone=" + links.get(index).secondZone());
      lines.add("link." + index + ".delay_us=" + links.get(index).delayUs());
    }
    DurableFiles.writeFile(
        file, (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8));
  }

  public Member getMember(String name) {
    return members.stream()
        .filter(member -> member.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node " + name));
  }

  public List<Member> getMembers(NodeRole role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  /** Returns a number that grows with each added or replaced node. */
  public long getRevision() {
    return getTopology().getRevision();
  }

  /** Returns this cluster with {@code member} added, or in place of the node with its name. */
  public Cluster withMember(Member member) {
    Map<String, Member> membersByName = new LinkedHashMap<>();
    members.forEach(each -> membersByName.put(each.name(), each));
    membersByName.put(member.name(), member);
    return new Cluster(List.copyOf(membersByName.values()), links, authorityFingerprint);
  }

  public Topology getTopology() {
    return new Topology(
        members.stream()
            .map(
                each ->
                    new Topology.Node(
                        each.name(), each.role(), each.zone(), each.memoryBytes(), each.revision()))
            .toList(),
        links);
  }

  private static Member readMember(Properties properties, String name) {
    String prefix = "node." + name;
    String roleName = getText(properties, prefix + ".role");
    NodeRole role =
        Arrays.stream(NodeRole.values())
            .filter(each -> each.name().equalsIgnoreCase(roleName))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        prefix + ".role=" + roleName + " is not manager, gateway or worker"));
    boolean isManager = role == NodeRole.MANAGER;
    return new Member(
        name,
        role,
        getText(properties, prefix + ".zone"),
        getNumber(properties, prefix + ".memory_bytes"),
        getText(properties, prefix + ".host"),
        getPort(properties, prefix + ".port"),
        isManager ? getPort(properties, prefix + ".raft_port") : 0,
        isManager ? getPort(properties, prefix + ".http_port") : 0,
        properties.containsKey(prefix + ".revision")
            ? getNumber(properties, prefix + ".revision")
            : 0,
        getSerials(properties, prefix + ".revoked_serials"));
  }

  private static List<BigInteger> getSerials(Properties properties, String key) {
    String text = properties.getProperty(key, "");
    if (!text.matches("[0-9a-fA-F\\s]*")) {
      throw new IllegalArgumentException(
          key + "=" + text + " is not a list of hexadecimal numbers");
    }
    return Stream.of(text.split("\\s+", -1))
        .filter(serial -> !serial.isEmpty())
        .map(serial -> new BigInteger(serial, 16))
        .toList();
  }

  private static String getText(Properties properties, String key) {
    String text = properties.getProperty(key, "").strip();
    if (text.isEmpty()) {
      throw new IllegalArgumentException(key + " is missing");
    }
    return text;
  }

  private static long getNumber(Properties properties, String key) {
    String text = getText(properties, key);
    if (!text.matches("[0-9]{1,18}")) {
      throw new IllegalArgumentException(key + "=" + text + " is not a non-negative integer");
    }
    return Long.parseLong(text);
  }

  private static int getPort(Properties properties, String key) {
    long port = getNumber(properties, key);
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException(key + "=" + port + " is outside [1, 65535]");
    }
    return (int) port;
  }
}
