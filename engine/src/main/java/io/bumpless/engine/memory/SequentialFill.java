package io.bumpless.engine.memory;

import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;

/** Fills new memory from its start, and maps each extent with the {@link PageSizePolicy}. */
public final class SequentialFill {
  private final MemorySegment segment;
  private final PageSizePolicy policy = new PageSizePolicy();
  private boolean usesHugePages = true;
  private long mappedBytes;
  private long filledBytes;

  /** {@code segment} must hold only zeros, and be prepared by {@link NativeWords#prepareFill}. */
  public SequentialFill(MemorySegment segment) {
    this.segment = segment;
  }

  public long getRemainingBytes() {
    return segment.byteSize() - filledBytes;
  }

  public void appendBytes(MemorySegment source) {
    MemorySegment target = segment.asSlice(filledBytes, source.byteSize());
    filledBytes += source.byteSize();
    while (mappedBytes < filledBytes && segment.byteSize() >= NativeWords.MIN_HUGE_BYTES) {
      mapNextExtent();
    }
    target.copyFrom(source);
  }

  private void mapNextExtent() {
    MemorySegment unmapped = segment.asSlice(mappedBytes);
    if (policy.isHugePageNext() != usesHugePages) {
      usesHugePages = !usesHugePages;
      if (usesHugePages) {
        NativeMemory.adviseHugePages(unmapped);
      } else {
        NativeMemory.adviseSmallPages(unmapped);
      }
    }
    long boundaryOffset =
        NativeMemory.HUGE_PAGE_BYTES - unmapped.address() % NativeMemory.HUGE_PAGE_BYTES;
    MemorySegment extent = unmapped.asSlice(0, Math.min(unmapped.byteSize(), boundaryOffset));
    long startNs = readThreadCpuNs();
    NativeMemory.touchPages(extent);
    policy.recordExtent(readThreadCpuNs() - startNs);
    mappedBytes += extent.byteSize();
  }

  private static long readThreadCpuNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
