package io.bumpless.node;

import io.bumpless.node.memory.FullCollector;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process of one node. It prints {@code ready} on stdout once its ports are open. */
public final class NodeMain {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);
  private static final int FAILURE_EXIT_CODE = 1;
  private static final int USAGE_EXIT_CODE = 2;

  private NodeMain() {}

  public static void main(String[] arguments) {
    if (arguments.length < 2 || arguments.length > 3) {
      System.err.println("usage: NodeMain CLUSTER_DIRECTORY NODE_NAME [DATA_DIRECTORY]");
      System.exit(USAGE_EXIT_CODE);
    }
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    String name = arguments[1];
    Path dataDirectory =
        arguments.length == 3 ? Path.of(arguments[2]) : directory.getDataDirectory(name);
    try {
      // A node recovers from a kill at any instant, so it has no shutdown sequence.
      Node node = Node.start(directory, name, dataDirectory);
      System.out.println("ready");
      new FullCollector(node.getIndex(), node::isPauseMasked).startThread();
      node.getTermination().join();
    } catch (CompletionException e) {
      LOG.error("{} stopped", name, e.getCause());
    } catch (IOException | RuntimeException e) {
      LOG.error("{} cannot start", name, e);
    }
    Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
  }
}
