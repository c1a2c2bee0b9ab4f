package io.bumpless.engine.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Off-heap memory from the C library. An {@code Arena} does not fit: it touches every page at
 * allocation, and closing a shared one interrupts every thread.
 */
public final class NativeMemory {
  static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  private static final MethodHandle CALLOC =
      link("calloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MALLOC =
      link("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(JAVA_LONG));

  /** Linked on first use, because only large tables need them. */
  private static final class PageFunctions {
    static final MethodHandle MADVISE =
        link("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle MEMSET =
        link("memset", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_INT, JAVA_LONG));
  }

  private NativeMemory() {}

  /** Returns zeroed memory. The pages of a large segment cost nothing until their first use. */
  public static MemorySegment allocate(long sizeBytes) {
    return wrapAllocation(callCalloc(sizeBytes), sizeBytes);
  }

  /**
   * Returns memory with any content. Zeroing a reused mebibyte would take most of a millisecond.
   */
  static MemorySegment allocateUninitialized(long sizeBytes) {
    try {
      return wrapAllocation((long) MALLOC.invokeExact(sizeBytes), sizeBytes);
    } catch (Throwable e) {
      throw toError(e);
    }
  }

  public static boolean canAllocate(long sizeBytes) {
    long address = callCalloc(sizeBytes);
    free(MemorySegment.ofAddress(address));
    return address != 0;
  }

  static void free(MemorySegment segment) {
    try {
      FREE.invokeExact(segment.address());
    } catch (Throwable e) {
      throw toError(e);
    }
  }

  /** Asks for huge pages, which shorten scattered accesses and the final free. */
  public static void adviseHugePages(MemorySegment segment) {
    advise(segment, MADV_HUGEPAGE);
  }

  static void adviseSmallPages(MemorySegment segment) {
    advise(segment, MADV_NOHUGEPAGE);
  }

  /** Returns the pages of {@code segment} to the operating system. */
  static void discardPages(MemorySegment segment) {
    advise(segment, MADV_DONTNEED);
  }

  /**
   * Takes the page faults of {@code segment}, which must hold only zeros. A fault can last
   * milliseconds; in a native call it does not delay a safepoint, and so not the event loop.
   */
  public static void touchPages(MemorySegment segment) {
    try {
      PageFunctions.MEMSET.invokeExact(segment.address(), 0, segment.byteSize());
    } catch (Throwable e) {
      throw toError(e);
    }
  }

  private static MemorySegment wrapAllocation(long address, long sizeBytes) {
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate " + sizeBytes + " bytes of off-heap memory");
    }
    return MemorySegment.ofAddress(address).reinterpret(sizeBytes);
  }

  private static long callCalloc(long sizeBytes) {
    try {
      return (long) CALLOC.invokeExact(1L, Math.max(sizeBytes, 1));
    } catch (Throwable e) {
      throw toError(e);
    }
  }

  private static void advise(MemorySegment segment, int advice) {
    long start = Math.ceilDiv(segment.address(), HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    long end = (segment.address() + segment.byteSize()) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    if (!IS_LINUX || end <= start) {
      return;
    }
    try {
      // Advice that the kernel refuses costs only time.
      int _ = (int) PageFunctions.MADVISE.invokeExact(start, end - start, advice);
    } catch (Throwable e) {
      throw toError(e);
    }
  }

  private static MethodHandle link(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static Error toError(Throwable cause) {
    return cause instanceof VirtualMachineError error ? error : new InternalError(cause);
  }
}
