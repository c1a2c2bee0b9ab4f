package io.bumpless.node;

import io.bumpless.model.NodeRole;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Creates cluster directories whose managers have free loopback ports. */
public final class TestClusters {
  private TestClusters() {}

  public static ClusterDirectory createCluster(Path path, int managerCount) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    List<ServerSocket> sockets = new ArrayList<>();
    for (int index = 0; index < 3 * managerCount; index++) {
      sockets.add(new ServerSocket(0, 1, loopback));
    }
    Iterator<Integer> ports = sockets.stream().map(ServerSocket::getLocalPort).iterator();
    List<Member> members = new ArrayList<>();
    for (int index = 0; index < managerCount; index++) {
      members.add(
          new Member(
              "manager-" + index,
              NodeRole.MANAGER,
              "zone-" + index,
              0,
              loopback.getHostAddress(),
              ports.next(),
              ports.next(),
              ports.next()));
    }
    ClusterDirectory directory = new ClusterDirectory(path);
    directory.createCluster(new Cluster(members, List.of()));
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    return directory;
  }
}
