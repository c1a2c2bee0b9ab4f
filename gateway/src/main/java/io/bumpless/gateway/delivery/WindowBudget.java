package io.bumpless.gateway.delivery;

/**
 * Limits the memory that all groups of a gateway use for pending ticks beyond {@link
 * PendingWindow#CAPACITY_TICKS}.
 */
final class WindowBudget {
  private static final long MAX_BYTES = Math.min(16L << 20, Runtime.getRuntime().maxMemory() / 16);

  private long usedBytes;

  boolean isExhausted() {
    return usedBytes >= MAX_BYTES;
  }

  /** A negative {@code sizeBytes} frees space. */
  void addBytes(long sizeBytes) {
    usedBytes += sizeBytes;
  }
}
