package io.bumpless.node;

import io.bumpless.model.NodeRole;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.LoopbackAddresses;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Creates cluster directories whose managers have free loopback ports. */
public final class TestClusters {
  private static final LoopbackAddresses ADDRESSES = new LoopbackAddresses();

  private TestClusters() {}

  /** Returns a port on the managers' host that stays free while its listener is closed. */
  public static synchronized int allocatePort() throws IOException {
    return ADDRESSES.allocatePort();
  }

  public static ClusterDirectory createCluster(Path path, int managerCount) throws IOException {
    List<Member> members = new ArrayList<>();
    for (int index = 0; index < managerCount; index++) {
      members.add(
          new Member(
              "manager-" + index,
              NodeRole.MANAGER,
              "zone-" + index,
              0,
              ADDRESSES.getNodeHost(),
              allocatePort(),
              allocatePort(),
              allocatePort()));
    }
    ClusterDirectory directory = new ClusterDirectory(path);
    directory.createCluster(new Cluster(members, List.of()));
    return directory;
  }
}
