package io.bumpless.gateway.delivery.session;

import io.bumpless.model.Timing;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.protocol.substation.ResultEntry;
import io.bumpless.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/**
 * Delays the results that a session without hashes could take for an acceptance of an input that is
 * still on its way, so that {@link UnhashedAnswers} can compare that input first. A result waits
 * only if it has the CRC-32 and length of the session's last input, and at most until the end of
 * the input wait, which every deadline allows for.
 */
final class HeldResults {
  /** For all sessions together. */
  private static final long MAX_SIZE_BYTES = 16 << 20;

  /** What a held result takes besides its entry. */
  private static final int OVERHEAD_BYTES = 128;

  private record Result(long tick, Timing timing, byte[] entry) {}

  /** One handle of a session that has sent an input. */
  static final class Sender {
    private final Deque<Result> results = new ArrayDeque<>(1);
    private long lastTick = Long.MIN_VALUE;
    private long lastDigest;
  }

  private final Environment environment;
  private final ResultEntry entry = new ResultEntry();
  private long sizeBytes;

  HeldResults(Environment environment) {
    this.environment = environment;
  }

  void recordInput(Session session, int handle, long tick, long digest) {
    Sender sender = session.sendersByHandle.computeIfAbsent(handle, _ -> new Sender());
    sender.lastTick = tick;
    sender.lastDigest = digest;
    releaseResults(session, sender, tick);
  }

  /** Adds a result to the batch of {@code session}, now or later. A handle's results keep order. */
  void addResult(Session session, int handle, long tick, Timing timing, CycleRecord record) {
    Sender sender = session.sendersByHandle.isEmpty() ? null : session.sendersByHandle.get(handle);
    if (sender != null) {
      long waitUs =
          timing.getStartUs(tick) + timing.inputWaitUs() - environment.clock().getUnixUs();
      if (tick > sender.lastTick
          && record.inputHash() != InputHasher.NO_HASH
          && record.inputDigest() == sender.lastDigest
          && waitUs > 0
          && sizeBytes < MAX_SIZE_BYTES) {
        BatchBuffer buffer = new BatchBuffer();
        ResultEntry.writeEntry(buffer, handle, tick, timing.deadlineUs(), record);
        sender.results.add(new Result(tick, timing, buffer.takeBytes()));
        sizeBytes += OVERHEAD_BYTES + sender.results.getLast().entry().length;
        environment
            .scheduler()
            .schedule(
                TimeUnit.MICROSECONDS.toNanos(waitUs), () -> releaseResults(session, sender, tick));
        return;
      }
      releaseResults(session, sender, tick);
    }
    session.addResult(handle, tick, timing, record);
  }

  private void releaseResults(Session session, Sender sender, long lastTick) {
    if (sender.results.isEmpty()) {
      return;
    }
    for (Iterator<Result> results = sender.results.iterator(); results.hasNext(); ) {
      Result result = results.next();
      if (result.tick() <= lastTick) {
        results.remove();
        sizeBytes -= OVERHEAD_BYTES + result.entry().length;
        entry.readFrom(BatchBuffer.wrap(result.entry()));
        session.addResult(entry.handle(), entry.tick(), result.timing(), entry.record());
      }
    }
  }
}
