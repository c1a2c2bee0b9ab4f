package io.bumpless.runtime.host;

import io.bumpless.runtime.Clock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Instant;

/** The machine's clocks. */
public final class SystemClock implements Clock {

  /**
   * The system property with which the rig makes a node's wall clock wrong. It names a file of 8
   * bytes: a little-endian offset in microseconds, which may change at any time.
   */
  public static final String OFFSET_FILE_PROPERTY = "bumpless.clockOffsetFile";

  /** Loads the management classes only in a process that measures CPU time. */
  private static final class ThreadTimes {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }

  private final long originNs = System.nanoTime() - 1;
  private final ByteBuffer offsetUs;

  public SystemClock() throws IOException {
    String offsetFile = System.getProperty(OFFSET_FILE_PROPERTY);
    if (offsetFile == null) {
      offsetUs = ByteBuffer.allocate(Long.BYTES);
    } else {
      try (FileChannel channel = FileChannel.open(Path.of(offsetFile))) {
        offsetUs =
            channel
                .map(FileChannel.MapMode.READ_ONLY, 0, Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
      }
    }
  }

  @Override
  public long getUnixUs() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000 + offsetUs.getLong(0);
  }

  @Override
  public long getMonotonicNs() {
    return System.nanoTime() - originNs;
  }

  @Override
  public long getThreadCpuNs() {
    return ThreadTimes.BEAN.getCurrentThreadCpuTime();
  }
}
