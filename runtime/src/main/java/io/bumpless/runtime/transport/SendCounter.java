package io.bumpless.runtime.transport;

import java.util.concurrent.atomic.LongAdder;

/** Counts this process's writes to sockets, which the kernel counts only for the whole machine. */
public final class SendCounter {
  private static final LongAdder SEND_COUNT = new LongAdder();

  private SendCounter() {}

  public static long getSendCount() {
    return SEND_COUNT.sum();
  }

  static void countSend() {
    SEND_COUNT.increment();
  }
}
