package io.bumpless.gateway.sealing;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.InputEntry;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/** Sends each substation's input to the gateways of its group at the start of every tick. */
final class InputFeed implements Role {
  static final int SUBSTATIONS_PER_GROUP = 4;
  static final int ALL_PRESENT_MASK = (1 << SUBSTATIONS_PER_GROUP) - 1;

  private final Environment environment;
  private final ScriptedManager manager;
  private int sentMask = ALL_PRESENT_MASK;
  private double omissionProbability;

  /** How long before its tick an input is sent. */
  long leadUs;

  InputFeed(Environment environment, ScriptedManager manager) {
    this.environment = environment;
    this.manager = manager;
  }

  /** Returns the number that serves as a substation's handle, name and input stream. */
  static int getHandle(int groupId, int index) {
    return groupId * SUBSTATIONS_PER_GROUP + index;
  }

  static byte[] createPayload(int handle, long tick) {
    return ByteBuffer.allocate(12 + handle % 5).putInt(handle).putLong(tick).array();
  }

  /** Selects the substations of each group that send. */
  void setSentMask(int sentMask) {
    this.sentMask = sentMask;
  }

  /** Omits single copies, so that competing proposers have different records. */
  void setOmissionProbability(double omissionProbability) {
    this.omissionProbability = omissionProbability;
  }

  @Override
  public void start() {
    scheduleTick(manager.timing.getTickAt(environment.clock().getUnixUs()) + 1);
  }

  @Override
  public void handleMessage(String sender, Message message) {
    throw new IllegalArgumentException("unexpected " + message);
  }

  @Override
  public boolean finishTurn() {
    return false;
  }

  private void scheduleTick(long tick) {
    long delayUs = manager.timing.getStartUs(tick) - leadUs - environment.clock().getUnixUs();
    environment.scheduler().schedule(1000 * delayUs, () -> sendInputs(tick));
  }

  private void sendInputs(long tick) {
    Map<String, BatchBuffer> batches = new TreeMap<>();
    for (ScriptedManager.Group group : manager.getGroups()) {
      for (String gateway : group.gateways()) {
        writeInputs(batches.computeIfAbsent(gateway, _ -> new BatchBuffer()), group.id(), tick);
      }
    }
    batches.forEach(
        (gateway, batch) ->
            environment
                .transport()
                .send(gateway, new SubstationRequest.Inputs(0, batch.takeBytes())));
    scheduleTick(tick + 1);
  }

  private void writeInputs(BatchBuffer batch, int groupId, long tick) {
    for (int index = 0; index < SUBSTATIONS_PER_GROUP; index++) {
      if ((sentMask & (1 << index)) != 0
          && environment.random().nextDouble() >= omissionProbability) {
        int handle = getHandle(groupId, index);
        InputEntry.writeEntry(batch, handle, tick, createPayload(handle, tick));
      }
    }
  }
}
