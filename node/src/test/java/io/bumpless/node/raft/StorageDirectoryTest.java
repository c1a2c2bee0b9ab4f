package io.bumpless.node.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.node.Node;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.node.launch.LocalCluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageDirectoryTest {
  @Test
  void managerNamesACommaInItsDataDirectory(@TempDir Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
    LocalCluster.createDirectory(directory, new ClusterSize(1, 1, 1));

    assertThatThrownBy(
            () -> {
              try (Node node = Node.start(directory, "manager-0", root.resolve("a,b"))) {
                node.getTermination().get(1, TimeUnit.MINUTES);
              }
            })
        .hasStackTraceContaining("must not contain a comma");
  }
}
