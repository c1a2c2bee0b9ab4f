package io.bumpless.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.cli.InProcessCluster;
import io.bumpless.client.substation.CycleStatus;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.node.launch.ClusterSize;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ClientOverloadTest {
  @Test
  @Timeout(120)
  void refusesInputsOnlyWhileTheQueueOfABlockedEventLoopIsFull(@TempDir Path root)
      throws Exception {
    ClusterDirectory directory = InProcessCluster.createDirectory(root, new ClusterSize(1, 1, 1));
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    SubstationListener listener =
        new SubstationListener() {
          @Override
          public void handleStatus(String substation, long tick, CycleStatus status) {
            blocked.complete(null);
            released.join();
          }
        };
    try (SubstationClient client =
        SubstationClient.connect(
            directory.readCluster(),
            directory.readCredential(ClusterDirectory.CONCENTRATOR),
            new SubstationOptions(List.of("gateway-0"), InProcessCluster.TIMING),
            listener)) {
      SensorInput input = new SensorInput("north", 1, new byte[1]);
      try {
        client.sendInputs(List.of(input));
        blocked.join();
        client.sendInputs(Collections.nCopies(1_000_000, input));

        assertThatThrownBy(() -> client.sendInputs(List.of(input)))
            .hasMessageContaining("more than 1000000 inputs would wait");
      } finally {
        released.complete(null);
      }
      client.getOutstandingCount().join();
      client.sendInputs(List.of(input));
    }
  }
}
