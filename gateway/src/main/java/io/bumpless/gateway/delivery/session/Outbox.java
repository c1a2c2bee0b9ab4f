package io.bumpless.gateway.delivery.session;

import io.bumpless.protocol.SubstationReply;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.List;

/** Batches the entries for one subscriber, and drops those that its connection cannot take. */
final class Outbox {
  /** Lets the outputs of one tick share a message. */
  private static final long FLUSH_DELAY_NS = 10_000_000;

  private static final int MAX_BATCH_BYTES = 512 << 10;

  /** Covers the fields of an entry besides its payload. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  long leaseEndNs;

  private final String client;
  private final Environment environment;
  private List<SubstationReply.OutputEntry> entries = new ArrayList<>();
  private int sizeBytes;
  private boolean isFlushScheduled;

  Outbox(String client, Environment environment) {
    this.client = client;
    this.environment = environment;
  }

  void addEntry(SubstationReply.OutputEntry entry) {
    if (sizeBytes < MAX_BATCH_BYTES || sendBatch()) {
      entries.add(entry);
      sizeBytes += ENTRY_OVERHEAD_BYTES + entry.payload().length;
      scheduleFlush();
    }
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      environment.scheduler().schedule(FLUSH_DELAY_NS, this::flush);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (!sendBatch() && environment.clock().getMonotonicNs() < leaseEndNs) {
      scheduleFlush();
    }
  }

  /** Returns false if the connection is not writable. */
  private boolean sendBatch() {
    Transport transport = environment.transport();
    if (!transport.isWritable(client, Transport.TrafficClass.BULK)) {
      return false;
    }
    transport.send(client, Transport.TrafficClass.BULK, new SubstationReply.Outputs(entries));
    entries = new ArrayList<>();
    sizeBytes = 0;
    return true;
  }
}
