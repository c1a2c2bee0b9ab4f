package io.bumpless.engine.binding;

import io.bumpless.engine.loader.RetainedMemory;
import io.bumpless.sdk.ComponentType;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Notices that the fields of a component object keep growing. Measuring them takes time, so it
 * happens only after steps have allocated enough, and ever more rarely while nothing grows.
 */
final class LeakDetector {
  /** Where a leak is. */
  enum Leak {
    NONE,
    INSTANCE_FIELDS,
    STATIC_FIELDS
  }

  private static final long MIN_LEAK_BYTES = 4 << 20;
  private static final long MIN_INTERVAL_BYTES = 1 << 20;
  private static final long MAX_INTERVAL_BYTES = 32 << 20;

  /** Allocating this much takes many times as long as visiting one object. */
  private static final long INTERVAL_BYTES_PER_OBJECT = 2 << 10;

  private static final long NOT_MEASURED = -1;

  private long intervalBytes = MIN_INTERVAL_BYTES;
  private long baselineStaticBytes = NOT_MEASURED;
  private long baselineInstanceBytes;

  /**
   * Returns how many bytes steps may allocate before the next measurement. Replicas measure at
   * different ticks, so that the vote hides the delay.
   */
  long drawIntervalBytes() {
    return ThreadLocalRandom.current().nextLong(intervalBytes / 2, intervalBytes);
  }

  /**
   * Measures {@code roots} and what all components of {@code type} share. The first call is the
   * baseline.
   */
  Leak findLeak(ComponentType type, List<Object> roots) {
    RetainedMemory memory = new RetainedMemory(type.getClass().getClassLoader());
    long staticBytes = memory.measureStaticFields() + memory.measureObject(type);
    long instanceBytes = memory.measureObject(roots);
    if (baselineStaticBytes == NOT_MEASURED) {
      baselineStaticBytes = staticBytes;
      baselineInstanceBytes = instanceBytes;
    }
    long maxIntervalBytes =
        MAX_INTERVAL_BYTES + INTERVAL_BYTES_PER_OBJECT * memory.getObjectCount();
    intervalBytes = Math.min(2 * intervalBytes, maxIntervalBytes);
    if (isLeak(staticBytes, baselineStaticBytes)) {
      return Leak.STATIC_FIELDS;
    }
    return isLeak(instanceBytes, baselineInstanceBytes) ? Leak.INSTANCE_FIELDS : Leak.NONE;
  }

  private static boolean isLeak(long retainedBytes, long baselineBytes) {
    return retainedBytes - baselineBytes > Math.max(MIN_LEAK_BYTES, baselineBytes);
  }
}
