package io.bumpless.gateway.delivery.session;

import io.bumpless.model.Timing;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.ResultEntry;
import io.bumpless.runtime.Transport;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One client's bindings at this gateway, and the results that wait in the {@link FlushQueue}. */
final class Session {
  static final long NO_PING = Long.MIN_VALUE;

  private static final int MAX_BATCH_BYTES = 512 * 1024;

  /** What is added to a long queue. With one more batch, that stays within its limit of 8 MiB. */
  private static final int MAX_BURST_BYTES = 4 << 20;

  final String client;
  final long sessionId;
  final Int2ObjectHashMap<SubstationRequest.Binding> bindingsByHandle = new Int2ObjectHashMap<>();

  /** The bindings whose substations had reached their limit. They are retried each second. */
  final Int2ObjectHashMap<SubstationRequest.Binding> deferredBindingsByHandle =
      new Int2ObjectHashMap<>();

  /** Empty if the session requests hashes. */
  final Int2ObjectHashMap<HeldResults.Sender> sendersByHandle = new Int2ObjectHashMap<>();

  long generation;
  int idleSeconds;

  /** Whether the client has shown that it knows pings. */
  boolean answersPings;

  /** When the ping was sent that no request has followed, or {@link #NO_PING}. */
  long pingNs = NO_PING;

  /** The second in which the sealer was last told that this session is alive. */
  long heartbeatSecond = -1;

  private final Transport transport;
  private final UnhashedAnswers unhashedAnswers;
  private final DeferredResults deferredResults;
  private final FlushQueue flushQueue;
  private final BatchBuffer results = new BatchBuffer();
  private long newestTick = -1;
  private long burstBytes;
  private long lastFlushUs;
  private boolean isQueued;

  /** The ticks in the batch. */
  private long minTick;

  private long maxTick;

  /** That of all results in the batch, or null if the batch must not wait. */
  private @Nullable Timing holdTiming;

  /**
   * Whether the queue was short at the first result of {@link #newestTick}. The results of one tick
   * can fill it, however fast the client reads.
   */
  private boolean hadShortQueue;

  Session(
      Transport transport,
      UnhashedAnswers unhashedAnswers,
      DeferredResults deferredResults,
      FlushQueue flushQueue,
      String client,
      long sessionId) {
    this.deferredResults = deferredResults;
    this.flushQueue = flushQueue;
    this.unhashedAnswers = unhashedAnswers;
    this.transport = transport;
    this.client = client;
    this.sessionId = sessionId;
  }

  /** Returns the time until which the batch may wait for further results. */
  long getHoldEndUs(long nowUs) {
    return holdTiming == null
        ? nowUs
        : FlushQueue.getHoldEndUs(holdTiming, minTick, maxTick, lastFlushUs, nowUs);
  }

  void addResult(int handle, long tick, Timing timing, CycleRecord record) {
    if (!isQueued) {
      isQueued = true;
      holdTiming = timing;
      minTick = tick;
      maxTick = tick;
      flushQueue.addSession(this);
    }
    minTick = Math.min(minTick, tick);
    maxTick = Math.max(maxTick, tick);
    // An answer without a command may announce a longer deadline, before the old one passes.
    if (record.isPending()
        || (holdTiming != null && holdTiming.deadlineUs() != timing.deadlineUs())) {
      holdTiming = null;
    }
    if (tick > newestTick) {
      newestTick = tick;
      hadShortQueue = isWritable();
    }
    ResultEntry.writeEntry(
        results,
        handle,
        tick,
        timing.deadlineUs(),
        unhashedAnswers.adaptRecord(client, sessionId, handle, tick, record));
    if (results.getSizeBytes() >= MAX_BATCH_BYTES) {
      sendBatch();
    }
  }

  /** Sends the batch, once the session has left the {@link FlushQueue}. */
  void flush(long nowUs) {
    isQueued = false;
    lastFlushUs = nowUs;
    sendBatch();
  }

  /** Sends the batch, or drops it if the client is slow; the client then reads the result log. */
  private void sendBatch() {
    byte[] batch = results.takeBytes();
    boolean isWritable = isWritable();
    if (batch.length == 0 || !(hadShortQueue || isWritable)) {
      return;
    }
    burstBytes = isWritable ? 0 : burstBytes + batch.length;
    var reply = new SubstationReply.Results(sessionId, batch);
    if (burstBytes > MAX_BURST_BYTES) {
      deferredResults.addBatch(client, reply);
    } else {
      transport.send(client, reply);
    }
  }

  private boolean isWritable() {
    return !deferredResults.hasBatches(client)
        && transport.isWritable(client, Transport.TrafficClass.CYCLE);
  }
}
