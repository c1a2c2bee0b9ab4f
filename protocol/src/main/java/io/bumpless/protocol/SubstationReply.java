package io.bumpless.protocol;

import io.bumpless.model.Since;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From a gateway to a substation client. */
@Tag(6)
public sealed interface SubstationReply extends Message {

  /** A request that the gateway will not serve, and the cause. */
  record Rejected(String reason) implements SubstationReply {}

  /**
   * The answer to a {@link SubstationRequest.Locate}.
   *
   * @param version an answer with a higher version is newer, whichever gateway sent it
   * @param groups each lists the requested substations only
   */
  record Locations(
      long version, List<GatewayAssignment.GroupLocation> groups, List<String> unknownSubstations)
      implements SubstationReply {}

  /**
   * The answer to a heartbeat or to inputs without a session; also sent when locations change.
   *
   * @param generation of the bindings in effect; 0 if the gateway does not know the session
   * @param directoryVersion locations with a lower version may be out of date
   * @param rateHz the cluster's tick rate; 0 if this gateway hosts no group
   */
  record SessionStatus(long sessionId, long generation, long directoryVersion, int rateHz)
      implements SubstationReply {}

  /** Asks for a {@link SubstationRequest.Pong} at once, or the session's inputs are not awaited. */
  @Since(2)
  @Tag(7)
  record Ping(long sessionId) implements SubstationReply {}

  /** Answers and commands, packed by {@link io.bumpless.protocol.substation.ResultEntry}. */
  record Results(long sessionId, byte[] batch) implements SubstationReply {}

  /** A delayed input that {@code consumer} received as absent at {@code tick}. */
  record AbsentLink(long tick, String producer, String consumer) {}

  /**
   * Every absent link of a group from {@code firstTick} until before {@code endTick}, which may be
   * less than the requested range, or empty.
   */
  record AbsentLinks(int groupId, long firstTick, long endTick, List<AbsentLink> links)
      implements SubstationReply {}

  /** The logged cycle; {@code cycle} is null if this gateway's result log does not have it. */
  record Explanation(String substation, long tick, @Nullable LoggedCycle cycle)
      implements SubstationReply {}

  /**
   * One cycle, and what else its group sealed at that tick.
   *
   * @param epoch the group's epoch at that tick
   * @param record a packed {@link io.bumpless.protocol.substation.CycleRecord}
   * @param presentInputs the group's substations whose input was accepted
   */
  record LoggedCycle(
      long epoch,
      byte[] record,
      List<String> presentInputs,
      List<String> absentInputs,
      List<AbsentLink> absentLinks) {}

  /** What a gateway stores of the oldest requested ticks. Both lists ascend, and may have gaps. */
  record StoredHistory(
      int groupId, long firstTick, List<ResultBlock> results, List<StoredRecord> records)
      implements SubstationReply {}

  /** An {@link ActivationAttempt}, in the released form of this protocol. */
  record StoredAttempt(Epoch epoch, int decidingGroupId, int[] scopeGroupIds) {}

  /** A {@link SealRecord} of exactly one tick. */
  record StoredRecord(
      long tick,
      int[] streamIds,
      int[] endOffsets,
      byte[] payloads,
      ActivationAttempt.@Nullable Outcome outcome,
      @Nullable StoredAttempt attempt) {
    public static StoredRecord of(SealRecord sealed, long tick) {
      ActivationAttempt attempt = sealed.attempt();
      return new StoredRecord(
          tick,
          sealed.streamIds(),
          sealed.endOffsets(),
          sealed.payloads(),
          sealed.outcome(),
          attempt == null
              ? null
              : new StoredAttempt(
                  attempt.epoch(), attempt.decidingGroupId(), attempt.scopeGroupIds()));
    }

    /** Returns a record with the inputs only. */
    public SealRecord toSealRecord() {
      return new SealRecord(
          tick, streamIds, endOffsets, payloads, null, null, 0, null, SealRecord.Part.WHOLE);
    }
  }

  /** The answer to a {@link SubstationRequest.Subscribe}: the names that the network lacks. */
  @Since(2)
  @Tag(20)
  record Subscribed(List<String> unknownComponents) implements SubstationReply {}

  /** The voted outputs of subscribed components. Those of one component ascend. */
  @Since(2)
  @Tag(21)
  record Outputs(List<OutputEntry> entries) implements SubstationReply {}

  /**
   * A component's output at {@code tick}. The subscription asks for no other one in [{@code
   * firstTick}, {@code endTick}), so ticks that no entry covers are lost.
   *
   * @param unixUs the start of {@code tick}
   * @param kind absent for an entry that only covers its range
   * @param payloadType the type that the component declares for its output, or empty
   */
  record OutputEntry(
      String component,
      long firstTick,
      long endTick,
      long tick,
      long unixUs,
      long epoch,
      ValueKind kind,
      String payloadType,
      byte[] payload) {}
}
