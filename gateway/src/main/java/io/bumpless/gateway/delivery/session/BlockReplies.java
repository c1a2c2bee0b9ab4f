package io.bumpless.gateway.delivery.session;

import io.bumpless.model.Value;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.ResultBlock;
import io.bumpless.protocol.SealRecord;
import io.bumpless.protocol.SubstationReply;
import io.bumpless.protocol.SubstationReply.AbsentLink;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.CycleRecord;
import io.bumpless.protocol.substation.InputHasher;
import io.bumpless.protocol.substation.ResultEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Turns blocks of the result log into replies to clients. */
final class BlockReplies {
  private static final int MAX_FIRST_TICK_BYTES = 8 << 20;

  private BlockReplies() {}

  /** A substation that the group does not have at a logged tick has no input and no command. */
  static SubstationReply createResults(
      SubstationRequest.ReadCycles request, List<ResultBlock> blocks) {
    Map<String, List<SubstationRequest.Binding>> bindings =
        request.bindings().stream()
            .collect(Collectors.groupingBy(SubstationRequest.Binding::substation));
    BatchBuffer batch = new BatchBuffer();
    CycleRecord record = new CycleRecord();
    for (ResultBlock block : blocks) {
      Set<String> substations = new LinkedHashSet<>(block.substations());
      substations.addAll(new TreeSet<>(bindings.keySet()));
      for (long tick = block.firstTick(); tick < block.endTick(); tick++) {
        ByteBuffer records = readRecords(block, tick);
        for (String substation : substations) {
          readNextRecord(records, record);
          for (SubstationRequest.Binding binding : bindings.getOrDefault(substation, List.of())) {
            ResultEntry.writeEntry(batch, binding.handle(), tick, block.deadlineUs(), record);
            // A client repeats the request from a tick that is incomplete, so the first one is
            // whole.
            if (batch.getSizeBytes()
                >= (tick == blocks.getFirst().firstTick()
                    ? MAX_FIRST_TICK_BYTES
                    : ResultQueries.MAX_REPLY_BYTES)) {
              return new SubstationReply.Results(request.sessionId(), batch.takeBytes());
            }
          }
        }
      }
    }
    return new SubstationReply.Results(request.sessionId(), batch.takeBytes());
  }

  /** Stops at the first gap, because the reply promises every absent link of its range. */
  static SubstationReply createAbsentLinks(
      SubstationRequest.ReadAbsentLinks request, List<ResultBlock> blocks) {
    List<AbsentLink> links = new ArrayList<>();
    long endTick = request.firstTick();
    for (ResultBlock block : blocks) {
      if (block.firstTick() != endTick || links.size() >= ResultQueries.MAX_LINKS_PER_REPLY) {
        break;
      }
      endTick = block.delayedLinks().isEmpty() ? block.endTick() : endTick;
      while (endTick < block.endTick() && links.size() < ResultQueries.MAX_LINKS_PER_REPLY) {
        links.addAll(findAbsentLinks(block, endTick++));
      }
    }
    return new SubstationReply.AbsentLinks(request.groupId(), request.firstTick(), endTick, links);
  }

  /** Returns the requested cycle, if one of {@code blocks}, each clipped to its tick, has it. */
  static Optional<SubstationReply.LoggedCycle> findCycle(
      SubstationRequest.Explain request, List<ResultBlock> blocks) {
    return blocks.stream()
        .filter(block -> block.substations().contains(request.substation()))
        .findFirst()
        .map(block -> describeCycle(request, block));
  }

  /** Returns {@code blocks} and {@code records} with their ranges expanded into single ticks. */
  static SubstationReply createHistory(
      SubstationRequest.RetrieveHistory request,
      List<ResultBlock> blocks,
      List<SealRecord> records) {
    List<SubstationReply.StoredRecord> stored = new ArrayList<>();
    for (SealRecord sealed : records) {
      for (long tick = sealed.tick(); tick < sealed.getEndTick(); tick++) {
        stored.add(SubstationReply.StoredRecord.of(sealed, tick));
      }
    }
    return new SubstationReply.StoredHistory(
        request.groupId(),
        request.firstTick(),
        blocks.stream().map(ResultBlock::expandTicks).toList(),
        stored);
  }

  private static SubstationReply.LoggedCycle describeCycle(
      SubstationRequest.Explain request, ResultBlock block) {
    List<String> presentInputs = new ArrayList<>();
    List<String> absentInputs = new ArrayList<>();
    BatchBuffer requestedRecord = new BatchBuffer();
    CycleRecord record = new CycleRecord();
    ByteBuffer records = readRecords(block, request.tick());
    for (String substation : block.substations()) {
      record.readFrom(records);
      (record.inputDigest() == CycleRecord.NO_INPUT ? absentInputs : presentInputs).add(substation);
      if (substation.equals(request.substation())) {
        CycleRecord unhashed = new CycleRecord();
        unhashed.copyWithoutHash(record, record.inputDigest());
        unhashed.writeTo(requestedRecord);
      }
    }
    return new SubstationReply.LoggedCycle(
        block.epoch(),
        requestedRecord.takeBytes(),
        presentInputs,
        absentInputs,
        findAbsentLinks(block, request.tick()));
  }

  private static List<AbsentLink> findAbsentLinks(ResultBlock block, long tick) {
    byte[] results = block.getResults(tick);
    List<AbsentLink> links = new ArrayList<>();
    for (int index = 0; index < block.delayedLinks().size(); index++) {
      GatewayAssignment.DelayedLink link = block.delayedLinks().get(index);
      if (results[index] != 0 && link.rates().isDueAt(tick)) {
        for (String consumer : link.consumers()) {
          links.add(new AbsentLink(tick, link.producer(), consumer));
        }
      }
    }
    return links;
  }

  private static ByteBuffer readRecords(ResultBlock block, long tick) {
    return BatchBuffer.wrap(block.getResults(tick)).position(block.delayedLinks().size());
  }

  private static void readNextRecord(ByteBuffer records, CycleRecord target) {
    if (records.hasRemaining()) {
      target.readFrom(records);
    } else {
      target.setAnswer(CycleRecord.NO_INPUT, InputHasher.NO_HASH);
      target.setCommand(0, 0, new Value());
    }
  }
}
