package io.bumpless.gateway.delivery.session;

import io.bumpless.model.Value;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputEntry;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.protocol.substation.ResultEntry;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.agrona.collections.Long2LongHashMap;

/**
 * Adapts results to the sessions that request no hashes. Their clients compare only the CRC-32 and
 * length, so the gateway compares the hashes of the recent inputs for them.
 */
final class UnhashedAnswers {
  private static final int MAX_INPUT_COUNT_PER_MAP = 1 << 17;

  private final InputHasher hasher = new InputHasher();
  private final CRC32 crc = new CRC32();
  private final CycleRecord unhashed = new CycleRecord();
  private Long2LongHashMap currentHashes = new Long2LongHashMap(InputHasher.NO_HASH);
  private Long2LongHashMap previousHashes = new Long2LongHashMap(InputHasher.NO_HASH);

  /** Takes an input of a session without hashes, and returns its digest. */
  long recordInput(String client, long sessionId, InputEntry input) {
    Value payload = input.payload();
    long digest =
        CycleRecord.computeInputDigest(crc, payload.array(), payload.offset(), payload.length());
    long key = computeKey(client, sessionId, input.handle(), input.tick(), digest);
    long hash = hasher.computeHash(payload.array(), payload.offset(), payload.length());
    if (hash == InputHasher.NO_HASH || findHash(key) != InputHasher.NO_HASH) {
      return digest;
    }
    if (currentHashes.size() == MAX_INPUT_COUNT_PER_MAP) {
      Long2LongHashMap oldestHashes = previousHashes;
      oldestHashes.clear();
      previousHashes = currentHashes;
      currentHashes = oldestHashes;
    }
    currentHashes.put(key, hash);
    return digest;
  }

  /**
   * Returns {@code record} in the session's format, valid until the next call. Its CRC is inverted
   * if the session sent a payload that differs from the sealed one, but has its CRC and length.
   */
  CycleRecord adaptRecord(
      String client, long sessionId, int handle, long tick, CycleRecord record) {
    if (InputHasher.requestsHashes(sessionId) || record.inputHash() == InputHasher.NO_HASH) {
      return record;
    }
    long digest = record.inputDigest();
    long sentHash = findHash(computeKey(client, sessionId, handle, tick, digest));
    boolean isCollision = InputHasher.areDifferent(sentHash, record.inputHash());
    unhashed.copyWithoutHash(record, isCollision ? digest ^ 0xFFFF_FFFFL : digest);
    return unhashed;
  }

  /** Applies {@link #adaptRecord} to each entry of {@code results}. */
  SubstationReply.Results adaptResults(String client, SubstationReply.Results results) {
    long sessionId = results.sessionId();
    if (InputHasher.requestsHashes(sessionId)) {
      return results;
    }
    BatchBuffer adapted = new BatchBuffer();
    ResultEntry entry = new ResultEntry();
    for (ByteBuffer batch = BatchBuffer.wrap(results.batch()); batch.hasRemaining(); ) {
      entry.readFrom(batch);
      CycleRecord record =
          adaptRecord(client, sessionId, entry.handle(), entry.tick(), entry.record());
      ResultEntry.writeEntry(adapted, entry.handle(), entry.tick(), entry.deadlineUs(), record);
    }
    return new SubstationReply.Results(sessionId, adapted.takeBytes());
  }

  private long findHash(long key) {
    long hash = currentHashes.get(key);
    return hash != InputHasher.NO_HASH ? hash : previousHashes.get(key);
  }

  private static long computeKey(
      String client, long sessionId, int handle, long tick, long digest) {
    return mixBits(mixBits(mixBits(mixBits(client.hashCode(), sessionId), handle), tick), digest);
  }

  private static long mixBits(long state, long value) {
    long product = state * 0x9E3779B97F4A7C15L;
    return (product ^ (product >>> Integer.SIZE)) * 0xBF58476D1CE4E5B9L + value;
  }
}
