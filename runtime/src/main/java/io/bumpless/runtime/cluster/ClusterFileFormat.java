package io.bumpless.runtime.cluster;

import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text of the cluster file: {@link Properties}, which cost no start-up time. */
final class ClusterFileFormat {
  private ClusterFileFormat() {}

  static Cluster parseText(String text) throws IOException {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(text.replace("\uFEFF", "")));
      long version = getNumber(properties, "format_version");
      if (version != Cluster.FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "format_version is "
                + version
                + "; this build reads version "
                + Cluster.FORMAT_VERSION);
      }
      List<Member> members = readMembers(properties, getText(properties, "nodes"));
      List<Topology.Link> links = new ArrayList<>();
      while (properties.containsKey("link." + links.size() + ".delay_us")) {
        String prefix = "link." + links.size();
        links.add(
            new Topology.Link(
                getText(properties, prefix + ".first_zone"),
                getText(properties, prefix + ".second_zone"),
                getNumber(properties, prefix + ".delay_us")));
      }
      List<Member> removals = readMembers(properties, properties.getProperty("removed_nodes", ""));
      return new Cluster(
          members, links, properties.getProperty("authority_sha256", "").strip(), removals);
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  static String formatText(Cluster cluster) {
    List<Topology.Link> links = cluster.links();
    List<String> lines = new ArrayList<>();
    lines.add("format_version=" + Cluster.FORMAT_VERSION);
    if (!cluster.authorityFingerprint().isEmpty()) {
      lines.add("authority_sha256=" + cluster.authorityFingerprint());
    }
    if (!cluster.removedMembers().isEmpty()) {
      lines.add("removed_nodes=" + joinNames(cluster.removedMembers()));
    }
    lines.add("nodes=" + joinNames(cluster.members()));
    for (Member member : cluster.listKnownMembers()) {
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
    return String.join("\n", lines) + "\n";
  }

  private static String joinNames(List<Member> members) {
    return members.stream().map(Member::name).collect(Collectors.joining(" "));
  }

  private static List<Member> readMembers(Properties properties, String names) {
    return Stream.of(names.split("\\s+", -1))
        .filter(name -> !name.isEmpty())
        .map(name -> readMember(properties, name))
        .toList();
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
