package io.bumpless.runtime.host;

import static io.bumpless.runtime.host.SystemCalls.invokeSyscall;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A periodic timer that one thread arms and disarms without waking the thread that waits for it;
 * see timerfd_create(2).
 */
final class IntervalTimer implements AutoCloseable {
  private static final long SYS_READ = 0;
  private static final long SYS_CLOSE = 3;
  private static final long SYS_TIMERFD_CREATE = 283;
  private static final long SYS_TIMERFD_SETTIME = 286;
  private static final long CLOCK_MONOTONIC = 1;
  private static final long TFD_CLOEXEC = 0x80000;

  private final long descriptor;
  private final MemorySegment armedSetting;
  private final MemorySegment disarmedSetting = createSetting(0, 0);
  private final MemorySegment expirationCount = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG);

  /**
   * Creates a disarmed timer. It first expires {@code delayNs} after {@link #arm}. Both times are
   * less than a second.
   */
  IntervalTimer(long delayNs, long intervalNs) {
    armedSetting = createSetting(delayNs, intervalNs);
    descriptor = invokeSyscall(SYS_TIMERFD_CREATE, CLOCK_MONOTONIC, TFD_CLOEXEC, 0);
    if (descriptor < 0) {
      throw new IllegalStateException("timerfd_create failed; check the limit of open files");
    }
  }

  void arm() {
    applySetting(armedSetting);
  }

  void disarm() {
    applySetting(disarmedSetting);
  }

  /** Blocks until the timer expires or a signal arrives. */
  void awaitExpiration() {
    var _ = invokeSyscall(SYS_READ, descriptor, expirationCount.address(), Long.BYTES);
  }

  @Override
  public void close() {
    var _ = invokeSyscall(SYS_CLOSE, descriptor, 0, 0);
  }

  private void applySetting(MemorySegment setting) {
    if (invokeSyscall(SYS_TIMERFD_SETTIME, descriptor, 0, setting.address(), 0) != 0) {
      throw new IllegalStateException("timerfd_settime failed for descriptor=" + descriptor);
    }
  }

  /** Returns a struct itimerspec. */
  private static MemorySegment createSetting(long delayNs, long intervalNs) {
    return Arena.ofAuto().allocateFrom(ValueLayout.JAVA_LONG, 0, intervalNs, 0, delayNs);
  }
}
