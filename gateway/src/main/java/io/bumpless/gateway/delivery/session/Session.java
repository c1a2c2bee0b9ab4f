package io.bumpless.gateway.delivery.session;

import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.ResultEntry;
import io.bumpless.runtime.Transport;
import org.agrona.collections.Int2ObjectHashMap;

/** One client's bindings at this gateway, and the results that wait for the end of the turn. */
final class Session {
  private static final int MAX_BATCH_BYTES = 512 * 1024;

  final String client;
  final long sessionId;
  final Int2ObjectHashMap<SubstationRequest.Binding> bindingsByHandle = new Int2ObjectHashMap<>();
  long generation;
  int idleSeconds;

  private final Transport transport;
  private final UnhashedAnswers unhashedAnswers;
  private final BatchBuffer results = new BatchBuffer();
  private long newestTick = -1;

  /**
   * Whether the queue was short at the first result of {@link #newestTick}. The results of one tick
   * can fill it, however fast the client reads.
   */
  private boolean hadShortQueue;

  Session(Transport transport, UnhashedAnswers unhashedAnswers, String client, long sessionId) {
    this.unhashedAnswers = unhashedAnswers;
    this.transport = transport;
    this.client = client;
    this.sessionId = sessionId;
  }

  boolean hasResults() {
    return results.getSizeBytes() > 0;
  }

  void addResult(int handle, long tick, long deadlineUs, CycleRecord record) {
    if (tick > newestTick) {
      newestTick = tick;
      hadShortQueue = isWritable();
    }
    ResultEntry.writeEntry(
        results,
        handle,
        tick,
        deadlineUs,
        unhashedAnswers.adaptRecord(client, sessionId, handle, tick, record));
    if (results.getSizeBytes() >= MAX_BATCH_BYTES) {
      flush();
    }
  }

  /** Sends the batch, or drops it if the client is slow; the client then reads the result log. */
  void flush() {
    byte[] batch = results.takeBytes();
    if (batch.length > 0 && (hadShortQueue || isWritable())) {
      transport.send(client, new SubstationReply.Results(sessionId, batch));
    }
  }

  private boolean isWritable() {
    return transport.isWritable(client, Transport.TrafficClass.CYCLE);
  }
}
