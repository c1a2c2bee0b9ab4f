package io.bumpless.protocol;

import io.bumpless.model.Since;

/** Spreads the cluster file and the revocation list, which the certificate authority signs. */
@Since(4)
public sealed interface ClusterFileMessage extends Message {
  /** The versions of a process's two files, which only grow. */
  record Version(long revision, int revocationCount) {
    public boolean hasNewerFileThan(Version other) {
      return revision > other.revision || revocationCount > other.revocationCount;
    }
  }

  /** Like {@link Request}, from a node that also sends its own files if they are requested. */
  record Offer(Version version) implements ClusterFileMessage {}

  /** Asks for the files that are newer than {@code version}. */
  record Request(Version version) implements ClusterFileMessage {}

  /** Each is zlib-compressed text, which is empty if the receiver's file is no older. */
  record Files(byte[] clusterFile, byte[] revocationList) implements ClusterFileMessage {}
}
