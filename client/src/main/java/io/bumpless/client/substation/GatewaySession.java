package io.bumpless.client.substation;

import io.bumpless.protocol.SubstationRequest;
import io.bumpless.protocol.substation.AttachPart;
import io.bumpless.protocol.substation.BatchBuffer;
import io.bumpless.protocol.substation.InputEntry;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;

/** The client's side of its session with one gateway. It sends one batch per turn. */
final class GatewaySession {
  private static final int MAX_BATCH_BYTES = 512 * 1024;

  /** A gateway without the session says so once per batch, but one attach repairs it. */
  private static final long ATTACH_INTERVAL_NS = 200_000_000;

  private static final long STATUS_REQUEST_INTERVAL_NS = 100_000_000;

  /** Without inputs, an attach is repeated once a second. A gateway confirms one much sooner. */
  private static final int MAX_UNCONFIRMED_ATTACH_COUNT = 5;

  final String gateway;

  private final Environment environment;
  private final long sessionId;
  private final Map<Integer, SubstationRequest.Binding> bindingsByHandle = new TreeMap<>();
  private final BatchBuffer inputs = new BatchBuffer();
  private final IntArrayList lateHandles = new IntArrayList();
  private final List<SubstationRequest.Alarm> alarms = new ArrayList<>();

  /** Whether the connection's queue has been short since a large input of {@link #checkedTick}. */
  private boolean hadShortQueue;

  private long checkedTick;
  private long generation = 1;
  private boolean isAttachDue = true;
  private long nextAttachNs;
  private boolean hasAttachParts;
  private boolean isStatusRequestDue;
  private long nextStatusRequestNs = Long.MIN_VALUE;

  /** How often the attach was repeated since the gateway last confirmed one. */
  private int unconfirmedAttachCount;

  GatewaySession(Environment environment, String gateway, long sessionId) {
    this.environment = environment;
    this.gateway = gateway;
    this.sessionId = sessionId;
  }

  boolean hasBindings() {
    return !bindingsByHandle.isEmpty();
  }

  void addBinding(SubstationRequest.Binding binding) {
    bindingsByHandle.put(binding.handle(), binding);
    generation++;
    isAttachDue = true;
  }

  void removeBinding(SubstationRequest.Binding binding) {
    bindingsByHandle.remove(binding.handle());
    generation++;
    isAttachDue = true;
  }

  /** Takes the generation that the gateway has. Returns true if the session is attached again. */
  boolean checkGeneration(long gatewayGeneration) {
    unconfirmedAttachCount = gatewayGeneration == generation ? 0 : unconfirmedAttachCount;
    if (gatewayGeneration == generation || environment.clock().getMonotonicNs() < nextAttachNs) {
      return false;
    }
    unconfirmedAttachCount++;
    sendAttach();
    return true;
  }

  /** A gateway of an earlier release echoes a part's generation, or ignores the parts. */
  boolean refusesAttachParts(long gatewayGeneration) {
    return hasAttachParts
        && (gatewayGeneration < 0 || unconfirmedAttachCount > MAX_UNCONFIRMED_ATTACH_COUNT);
  }

  boolean isAttached(long gatewayGeneration) {
    return gatewayGeneration == generation;
  }

  boolean isConnected() {
    return environment.transport().isWritable(gateway, Transport.TrafficClass.CYCLE);
  }

  /**
   * Drops a large input if those of earlier ticks still fill the connection's queue. It would be
   * late, and delay the small inputs behind it.
   */
  void addInput(int handle, long tick, byte[] payload) {
    if (payload.length >= InputQueue.LARGE_INPUT_BYTES) {
      if (tick != checkedTick || !hadShortQueue) {
        checkedTick = tick;
        hadShortQueue = isConnected();
      }
      if (!hadShortQueue) {
        return;
      }
    }
    InputEntry.writeEntry(inputs, handle, tick, payload);
    if (inputs.getSizeBytes() >= MAX_BATCH_BYTES) {
      flush();
    }
  }

  void addLateCycle(int handle) {
    lateHandles.addInt(handle);
    if (lateHandles.size() * Integer.BYTES >= MAX_BATCH_BYTES) {
      flush();
    }
  }

  void addAlarm(SubstationRequest.Alarm alarm) {
    alarms.add(alarm);
  }

  /** Sends a further heartbeat at the end of a turn, at most one in each interval. */
  void requestStatus() {
    isStatusRequestDue = true;
  }

  void sendHeartbeat() {
    sendRequest(new SubstationRequest.Heartbeat(sessionId));
  }

  /** Answers a ping. After an attach, it tells the gateway that this client does so. */
  void sendPong() {
    sendRequest(new SubstationRequest.Pong(sessionId));
  }

  void locateSubstations(List<String> names) {
    RequestParts.splitList(names, name -> name)
        .forEach(part -> sendRequest(new SubstationRequest.Locate(part)));
  }

  void sendRequest(SubstationRequest request) {
    environment.transport().send(gateway, request);
  }

  /** Sends a request for logged results, whose reply must not queue ahead of live commands. */
  void sendQuery(SubstationRequest request) {
    environment.transport().send(gateway, Transport.TrafficClass.BULK, request);
  }

  void flush() {
    if (isAttachDue) {
      sendAttach();
    }
    if (inputs.getSizeBytes() > 0) {
      sendRequest(new SubstationRequest.Inputs(sessionId, inputs.takeBytes()));
    }
    if (!lateHandles.isEmpty()) {
      sendRequest(new SubstationRequest.ReportLate(sessionId, lateHandles.toIntArray()));
      lateHandles.clear();
    }
    if (!alarms.isEmpty()) {
      RequestParts.splitList(alarms, SubstationRequest.Alarm::description)
          .forEach(part -> sendRequest(new SubstationRequest.ReportAlarms(sessionId, part)));
      alarms.clear();
    }
    if (isStatusRequestDue && environment.clock().getMonotonicNs() >= nextStatusRequestNs) {
      isStatusRequestDue = false;
      nextStatusRequestNs = environment.clock().getMonotonicNs() + STATUS_REQUEST_INTERVAL_NS;
      sendHeartbeat();
    }
  }

  private void sendAttach() {
    isAttachDue = false;
    nextAttachNs = environment.clock().getMonotonicNs() + ATTACH_INTERVAL_NS;
    var parts =
        RequestParts.splitList(bindingsByHandle.values(), SubstationRequest.Binding::substation);
    hasAttachParts = parts.size() > 1;
    for (int index = 0; index < parts.size(); index++) {
      long encoded =
          hasAttachParts
              ? new AttachPart(generation, index, parts.size()).encodeGeneration()
              : generation;
      sendRequest(new SubstationRequest.Attach(sessionId, encoded, parts.get(index)));
    }
    sendPong();
  }
}
