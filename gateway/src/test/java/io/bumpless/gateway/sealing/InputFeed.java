package io.bumpless.gateway.sealing;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.InputEntry;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Sends each substation's input to the gateways of its group at the start of every tick. */
final class InputFeed implements Role {
  static final int SUBSTATIONS_PER_GROUP = 4;
  static final int ALL_PRESENT_MASK = (1 << SUBSTATIONS_PER_GROUP) - 1;

  private final Environment environment;
  private final ScriptedManager manager;
  private int sentMask = ALL_PRESENT_MASK;
  private int connectedMask = ALL_PRESENT_MASK;
  private int senderCount = 1;
  private double omissionProbability;

  /** Zeros that precede each payload. */
  int paddingBytes;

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

  /** The senders of a substation have different payloads. The last byte names the sender. */
  static byte[] createPayload(int handle, long tick, int senderIndex) {
    byte[] payload = ByteBuffer.allocate(13 + handle % 5).putInt(handle).putLong(tick).array();
    payload[payload.length - 1] = (byte) senderIndex;
    return payload;
  }

  static byte[] addPadding(byte[] payload, int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes + payload.length).put(sizeBytes, payload).array();
  }

  /** Selects the substations of each group whose heartbeats arrive. */
  void setConnectedMask(int connectedMask) {
    this.connectedMask = connectedMask;
  }

  /** Lets several sessions feed every substation. Each gateway gets a random one's input first. */
  void setSenderCount(int senderCount) {
    this.senderCount = senderCount;
  }

  /** Selects the substations of each group that send. */
  void setSentMask(int sentMask) {
    this.sentMask = sentMask;
  }

  /** Omits single copies, so that the members have different records. */
  void setOmissionProbability(double omissionProbability) {
    this.omissionProbability = omissionProbability;
  }

  @Override
  public void start() {
    environment.scheduler().scheduleRepeating(1_000_000_000, this::sendHeartbeats);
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

  private void sendHeartbeats() {
    for (ScriptedManager.Group group : manager.getGroups()) {
      var bindings =
          IntStream.range(0, SUBSTATIONS_PER_GROUP)
              .filter(index -> (connectedMask & (1 << index)) != 0)
              .map(index -> getHandle(group.id(), index))
              .mapToObj(
                  handle ->
                      new SubstationRequest.Binding(handle, group.id(), Integer.toString(handle)))
              .toList();
      for (String gateway : group.gateways()) {
        environment.transport().send(gateway, new SubstationRequest.Attach(0, 1, bindings));
      }
    }
  }

  private void sendInputs(long tick) {
    Map<String, List<Integer>> groupIdsByGateway = new TreeMap<>();
    for (ScriptedManager.Group group : manager.getGroups()) {
      for (String gateway : group.gateways()) {
        groupIdsByGateway.computeIfAbsent(gateway, _ -> new ArrayList<>()).add(group.id());
      }
    }
    groupIdsByGateway.forEach(
        (gateway, groupIds) -> {
          int firstIndex = environment.random().nextInt(senderCount);
          for (int offset = 0; offset < senderCount; offset++) {
            int senderIndex = (firstIndex + offset) % senderCount;
            BatchBuffer batch = new BatchBuffer();
            groupIds.forEach(groupId -> writeInputs(batch, groupId, tick, senderIndex));
            environment
                .transport()
                .send(gateway, new SubstationRequest.Inputs(senderIndex, batch.takeBytes()));
          }
        });
    scheduleTick(tick + 1);
  }

  private void writeInputs(BatchBuffer batch, int groupId, long tick, int senderIndex) {
    for (int index = 0; index < SUBSTATIONS_PER_GROUP; index++) {
      if ((sentMask & (1 << index)) != 0
          && environment.random().nextDouble() >= omissionProbability) {
        int handle = getHandle(groupId, index);
        byte[] payload = createPayload(handle, tick, senderIndex);
        InputEntry.writeEntry(batch, handle, tick, addPadding(payload, paddingBytes));
      }
    }
  }
}
