package io.bumpless.rig.cluster;

import io.bumpless.rig.process.NodeProcess;
import java.nio.file.Path;
import java.util.UUID;

/** The parts of a node of a {@link TestCluster} on which faults act. */
public record LocalNode(NodeProcess process, Path dataDirectory, ClockOffset clock) {
  /** Returns an unused path to or from which the data directory can be renamed. */
  public Path createScratchPath() {
    return dataDirectory.resolveSibling("scratch-" + UUID.randomUUID());
  }
}
