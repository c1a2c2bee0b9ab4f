package io.bumpless.gateway.delivery.log;

import io.bumpless.model.Value;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.ResultPeerMessage;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.protocol.substation.TickRanges;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32;

/** Checks the seal records of a peer's page against the input digests of its results. */
final class InputCoverage {
  private InputCoverage() {}

  /** Returns the ticks of {@code page} whose record is missing, or is not the decided one. */
  static TickRanges findTicksWithoutInputs(ResultPeerMessage.GroupHistory page) {
    NavigableMap<Long, SealRecord> recordsByEndTick = new TreeMap<>();
    page.records().forEach(each -> recordsByEndTick.put(each.getEndTick(), each));
    TickRanges missing = new TickRanges();
    for (ResultBlock block : page.results().blocks()) {
      for (long tick = block.firstTick(); tick < block.endTick() && !block.isInactive(); ) {
        Map.Entry<Long, SealRecord> next = recordsByEndTick.higherEntry(tick);
        long endTick = block.ticks().size() == 1 ? block.endTick() : tick + 1;
        if (next == null || next.getValue().tick() > tick) {
          endTick = next == null ? endTick : Math.min(endTick, next.getValue().tick());
          missing.addRange(tick, endTick);
        } else {
          endTick = Math.min(endTick, next.getKey());
          if (!hasAcceptedInputs(next.getValue(), block, tick)) {
            missing.addRange(tick, endTick);
          }
        }
        tick = endTick;
      }
    }
    return missing;
  }

  private static boolean hasAcceptedInputs(SealRecord sealed, ResultBlock block, long tick) {
    Set<Long> digests = new HashSet<>(List.of(CycleRecord.NO_INPUT));
    Set<Long> hashes = new HashSet<>(List.of(InputHasher.NO_HASH));
    CRC32 crc = new CRC32();
    InputHasher hasher = new InputHasher();
    Value input = new Value();
    for (int streamId : sealed.streamIds()) {
      sealed.readInput(streamId, input);
      digests.add(
          CycleRecord.computeInputDigest(crc, input.array(), input.offset(), input.length()));
      hashes.add(hasher.computeHash(input.array(), input.offset(), input.length()));
    }
    ByteBuffer results =
        BatchBuffer.wrap(block.getResults(tick)).position(block.delayedLinks().size());
    CycleRecord cycle = new CycleRecord();
    while (results.hasRemaining()) {
      cycle.readFrom(results);
      if (!digests.contains(cycle.inputDigest()) || !hashes.contains(cycle.inputHash())) {
        return false;
      }
    }
    return true;
  }
}
