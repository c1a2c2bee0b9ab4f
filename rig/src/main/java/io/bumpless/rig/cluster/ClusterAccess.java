package io.bumpless.rig.cluster;

import io.bumpless.client.operator.OperatorClient;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.client.substation.SubstationOptions;
import io.bumpless.runtime.cluster.Cluster;
import io.bumpless.runtime.cluster.ClusterDirectory;
import java.io.IOException;
import java.time.Duration;

/**
 * Creates clients that reach the nodes at {@code addresses} with credentials from {@code
 * directory}.
 */
public record ClusterAccess(Cluster addresses, ClusterDirectory directory) {
  public OperatorClient connectOperator(Duration retryTimeout) throws IOException {
    return new OperatorClient(
        addresses, directory.readCredential(ClusterDirectory.ADMINISTRATOR), retryTimeout);
  }

  public SubstationClient connectSubstations(SubstationOptions options, SubstationListener listener)
      throws IOException {
    SubstationClient client =
        SubstationClient.connect(
            addresses, directory.readCredential(ClusterDirectory.CONCENTRATOR), options, listener);
    client.followClusterFile(directory.getClusterFile());
    return client;
  }

  /** Connects a client that shares the threads of {@code client}. */
  public SubstationClient connectSibling(SubstationClient client, SubstationListener listener)
      throws IOException {
    SubstationClient sibling = client.connectSibling(listener);
    sibling.followClusterFile(directory.getClusterFile());
    return sibling;
  }
}
