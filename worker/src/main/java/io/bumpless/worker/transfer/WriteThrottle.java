package io.bumpless.worker.transfer;

import io.bumpless.runtime.Environment;

/** Limits the rate at which a download that no recovery waits for writes to disk. */
final class WriteThrottle {
  /** The rate of checkpoints, 64 MiB/s, because a gateway's fsyncs may share the disk. */
  private static final long WRITE_NS_PER_BYTE = 15;

  private final Environment environment;
  private long releaseNs = Long.MIN_VALUE;

  WriteThrottle(Environment environment) {
    this.environment = environment;
  }

  /** Implements {@link ImageSink#paceWrite}. */
  void paceWrite(int writtenBytes, Runnable release) {
    long nowNs = environment.clock().getMonotonicNs();
    releaseNs = Math.max(releaseNs, nowNs) + writtenBytes * WRITE_NS_PER_BYTE;
    environment.scheduler().schedule(releaseNs - nowNs, release);
  }
}
