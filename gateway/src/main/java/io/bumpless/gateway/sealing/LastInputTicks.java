package io.bumpless.gateway.sealing;

import io.bumpless.protocol.SealRecord;
import org.agrona.collections.Long2LongHashMap;

/** The last decided tick in which each input stream of one group was present. */
final class LastInputTicks {
  private static final long NO_TICK = 0;

  private final Long2LongHashMap ticksByStream = new Long2LongHashMap(NO_TICK);

  /** A relocated record follows later ones in the seal log, so the order does not matter. */
  void addRecord(SealRecord sealed) {
    for (int streamId : sealed.streamIds()) {
      if (sealed.tick() > ticksByStream.get(streamId)) {
        ticksByStream.put(streamId, sealed.tick());
      }
    }
  }

  /** Returns 0 if no record had {@code streamId}. */
  long getTick(int streamId) {
    return ticksByStream.get(streamId);
  }
}
