package io.bumpless.worker.snapshot;

import io.bumpless.runtime.Environment;

/** Limits the rate of writes to disk, because a gateway's fsyncs may share that disk. */
public final class WriteThrottle {
  /** The rate of writes that no cut and no recovery waits for. */
  public static final long BACKGROUND_BYTES_PER_SECOND = 64 << 20;

  private static final long NANOSECONDS_PER_SECOND = 1_000_000_000;

  /** A write's own duration counts, and so does a step during which no write could start. */
  private static final long MAX_CREDIT_NS = 50_000_000;

  private final Environment environment;
  private final long bytesPerSecond;
  private long releaseNs = Long.MIN_VALUE;

  public WriteThrottle(Environment environment, long bytesPerSecond) {
    this.environment = environment;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Runs {@code release} once the rate allows the write that follows {@code writtenBytes}. */
  public void paceWrite(int writtenBytes, Runnable release) {
    long nowNs = environment.clock().getMonotonicNs();
    releaseNs =
        Math.max(releaseNs, nowNs - MAX_CREDIT_NS)
            + writtenBytes * NANOSECONDS_PER_SECOND / bytesPerSecond;
    environment.scheduler().schedule(Math.max(0, releaseNs - nowNs), release);
  }
}
