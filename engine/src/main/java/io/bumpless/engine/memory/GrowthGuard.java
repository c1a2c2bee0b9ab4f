package io.bumpless.engine.memory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps growing tables from exhausting the machine. Their pages are mapped on first use, so no
 * allocation fails: the kernel would kill the process, with all its other components.
 */
public final class GrowthGuard {
  public static final GrowthGuard SYSTEM = new GrowthGuard(Path.of("/"));

  private static final long CHECK_INTERVAL_BYTES = 8 << 20;

  /** Remains for the heap, the page cache and the growth until the next check. */
  private static final long RESERVED_BYTES = 192 << 20;

  /** A smaller table is not the cause of a shortage. */
  private static final long MIN_TABLE_BYTES = 64 << 20;

  private static final long MAX_WAIT_NS = 10_000_000_000L;
  private static final long REFUSAL_EXPIRY_NS = 600_000_000_000L;

  /** One refused growth. {@code component} is equal for every copy of the table. */
  private record Refusal(Object component, String table, long tick) {}

  private final Path root;
  private final Map<Refusal, Long> expiryNsByRefusal = new ConcurrentHashMap<>();

  /** {@code root} contains {@code proc} and {@code sys}. */
  GrowthGuard(Path root) {
    this.root = root;
  }

  /**
   * Must precede each growth of a table. A refusal repeats at the same tick, however much memory is
   * free then, and none is added before it, so that the recomputation of the dispute reaches the
   * same step.
   *
   * @param component equal for every instance of one version of one component
   * @throws OutOfMemoryError if the machine, or a control group of this process, is nearly full
   */
  public void checkGrowth(Object component, String table, long tick, long oldBytes, long newBytes) {
    if (newBytes < MIN_TABLE_BYTES
        || newBytes / CHECK_INTERVAL_BYTES == oldBytes / CHECK_INTERVAL_BYTES) {
      return;
    }
    long nowNs = System.nanoTime();
    expiryNsByRefusal.values().removeIf(expiryNs -> nowNs - expiryNs > 0);
    Refusal refusal = new Refusal(component, table, tick);
    boolean isReplay =
        expiryNsByRefusal.keySet().stream()
            .anyMatch(known -> known.tick() > tick && known.component().equals(component));
    if (!isReplay && !reclaimMemory(newBytes - oldBytes + RESERVED_BYTES)) {
      expiryNsByRefusal.putIfAbsent(refusal, nowNs + REFUSAL_EXPIRY_NS);
    }
    if (expiryNsByRefusal.containsKey(refusal)) {
      throw new OutOfMemoryError(
          "a table cannot grow to sizeBytes=%d: the machine had less than %d MiB available at tick=%d"
              .formatted(newBytes, RESERVED_BYTES >> 20, tick));
    }
    // A transfer may still hold the discarded state. A step that waits leaves the event loop.
    while (isReplay
        && !reclaimMemory(newBytes - oldBytes + RESERVED_BYTES / 2)
        && System.nanoTime() - nowNs < MAX_WAIT_NS) {
      LockSupport.parkNanos(MAX_WAIT_NS / 100);
    }
  }

  /** Unmaps discarded states if necessary. Returns true if {@code sizeBytes} are available then. */
  private boolean reclaimMemory(long sizeBytes) {
    if (readAvailableBytes() < sizeBytes) {
      FreedMemory.release(Long.MAX_VALUE);
      return readAvailableBytes() >= sizeBytes;
    }
    return true;
  }

  private long readAvailableBytes() {
    long availableKib = findValue(readLines(root.resolve("proc/meminfo")), "MemAvailable:", -1);
    long availableBytes = availableKib < 0 ? Long.MAX_VALUE : availableKib << 10;
    Path hierarchy = root.resolve("sys/fs/cgroup");
    for (String line : readLines(root.resolve("proc/self/cgroup"))) {
      for (Path group = line.startsWith("0::/") ? hierarchy.resolve(line.substring(4)) : null;
          group != null && group.startsWith(hierarchy);
          group = group.getParent()) {
        availableBytes = Math.min(availableBytes, readGroupHeadroom(group));
      }
    }
    return availableBytes;
  }

  /** The page cache counts as available, as in {@code MemAvailable}. */
  private static long readGroupHeadroom(Path group) {
    long maxBytes = findValue(readLines(group.resolve("memory.max")), "", -1);
    if (maxBytes < 0) {
      return Long.MAX_VALUE;
    }
    List<String> statistics = readLines(group.resolve("memory.stat"));
    return maxBytes
        - findValue(readLines(group.resolve("memory.current")), "", 0)
        + findValue(statistics, "active_file ", 0)
        + findValue(statistics, "inactive_file ", 0);
  }

  /** Returns the number after {@code prefix} at the start of a line. */
  private static long findValue(List<String> lines, String prefix, long defaultValue) {
    return lines.stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> line.substring(prefix.length()).replace("kB", "").strip())
        .filter(text -> text.matches("\\d{1,18}"))
        .mapToLong(Long::parseLong)
        .findFirst()
        .orElse(defaultValue);
  }

  /** A file that this system lacks sets no limit. */
  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException _) {
      return List.of();
    }
  }
}
