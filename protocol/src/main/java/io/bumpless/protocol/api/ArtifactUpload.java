package io.bumpless.protocol.api;

import java.util.concurrent.CompletableFuture;

/** One JAR on its way to a manager's disk. It has the contract of {@link OperatorService}. */
public interface ArtifactUpload {
  /** Writes the next part. The caller may not modify {@code bytes} afterwards. */
  CompletableFuture<?> appendBytes(byte[] bytes);

  /** Checks the hash, and completes like {@link OperatorService#retainArtifact}. */
  CompletableFuture<?> finishUpload();

  /** Deletes what has been written, unless the upload is finished. */
  void discardUpload();
}
