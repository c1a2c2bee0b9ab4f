package io.bumpless.protocol;

import io.bumpless.model.Since;
import io.bumpless.protocol.codec.Tag;
import java.util.List;

/** From a substation client to a gateway. */
@Tag(7)
public sealed interface SubstationRequest extends Message {

  /** The largest sensor payload. */
  int MAX_INPUT_BYTES = 64 * 1024;

  /** The most substations that one client serves. */
  int MAX_SUBSTATION_COUNT = 16_384;

  /** The longest range of a request for cycles or history. */
  int MAX_TICKS_PER_READ = 1_024;

  /**
   * Gives a substation of an input group a number that packed batches use instead of its name. A
   * client never gives one handle two meanings within a session.
   */
  record Binding(int handle, int groupId, String substation) {}

  /** Asks any gateway for the {@link SubstationReply.Locations} of {@code substations}. */
  record Locate(List<String> substations) implements SubstationRequest {}

  /**
   * Opens a session or replaces its bindings. The gateway then sends the answer and the command of
   * each bound substation at every tick.
   *
   * @param sessionId random, and different after each restart of the client
   * @param generation grows with each change of {@code bindings}. For a list that exceeds a frame,
   *     it is an encoded {@link io.bumpless.protocol.substation.AttachPart}
   */
  record Attach(long sessionId, long generation, List<Binding> bindings)
      implements SubstationRequest {}

  /** Keeps the session open, and asks for a {@link SubstationReply.SessionStatus}. */
  record Heartbeat(long sessionId) implements SubstationRequest {}

  /**
   * Answers a {@link SubstationReply.Ping}. Only a session that has sent one since its last {@link
   * Attach} is pinged.
   */
  @Since(2)
  @Tag(10)
  record Pong(long sessionId) implements SubstationRequest {}

  /** Sensor inputs, packed by {@link io.bumpless.protocol.substation.InputEntry}. */
  record Inputs(long sessionId, byte[] batch) implements SubstationRequest {}

  /** Tells operators of late and refused cycles: one handle per cycle. */
  record ReportLate(long sessionId, int[] handles) implements SubstationRequest {}

  /** Shows problems of bound substations to operators. Repeat it every second while they last. */
  @Since(2)
  record ReportAlarms(long sessionId, List<Alarm> alarms) implements SubstationRequest {}

  /** A problem of the substation with {@code handle}; see {@link AlarmText}. */
  record Alarm(int handle, String description) {}

  /**
   * Asks for the {@link SubstationReply.Results} of past ticks. It needs no open session.
   *
   * @param endTick the tick after the last one
   * @param bindings substations of one group
   */
  record ReadCycles(long sessionId, long firstTick, long endTick, List<Binding> bindings)
      implements SubstationRequest {}

  /** Asks for a group's {@link SubstationReply.AbsentLinks} before {@code endTick}. */
  record ReadAbsentLinks(int groupId, long firstTick, long endTick) implements SubstationRequest {}

  /** Asks for the {@link SubstationReply.Explanation} of one cycle. */
  record Explain(String substation, long tick) implements SubstationRequest {}

  /** Asks for a group's {@link SubstationReply.StoredHistory} before {@code endTick}. */
  record RetrieveHistory(int groupId, long firstTick, long endTick) implements SubstationRequest {}

  /**
   * Asks for the {@link SubstationReply.Outputs} of {@code components}, for the next {@link
   * #LEASE_MS}. Each request adds to the earlier ones of its client.
   *
   * @param everyMs only the first output in each such period of Unix time is sent; 0 for all
   */
  @Since(2)
  @Tag(20)
  record Subscribe(long everyMs, List<String> components) implements SubstationRequest {
    public static final int LEASE_MS = 3_000;
    public static final long MAX_EVERY_MS = 24 * 3_600_000;

    /** The most components that one gateway serves, for all its clients together. */
    public static final int MAX_COMPONENT_COUNT = 4_096;
  }
}
