package io.bumpless.bridge.iec104;

import io.bumpless.bridge.connection.DeviceConnector;
import io.bumpless.bridge.connection.DeviceSession;
import io.bumpless.bridge.control.DeviceRequest;
import io.bumpless.bridge.control.Station;
import io.bumpless.bridge.points.MeasurementSpec;
import io.bumpless.runtime.Clock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.eclipse.neoscada.protocol.iec60870.apci.APDUDecoder;
import org.eclipse.neoscada.protocol.iec60870.apci.APDUEncoder;
import org.jspecify.annotations.Nullable;

/** A controlling station of IEC 60870-5-104: interrogations, spontaneous values and commands. */
public final class Iec104Session extends DeviceSession {
  /** A station can need many messages to answer an interrogation. */
  private static final int INTERROGATION_TIMEOUT_FACTOR = 15;

  private final Map<Integer, List<Integer>> indexesByAddress;

  /** The measurements that the station has not sent on this connection. */
  private final BitSet unreportedIndexes = new BitSet();

  /** Fails the running interrogation, or starts the next. */
  private @Nullable ScheduledFuture<?> interrogationTimer;

  private @Nullable Asdu unconfirmedCommand;

  private Iec104Session(Station station, Clock clock, Channel channel) {
    super(station, clock, channel);
    List<MeasurementSpec> measurements = spec.measurements();
    indexesByAddress =
        IntStream.range(0, measurements.size())
            .boxed()
            .collect(Collectors.groupingBy(index -> measurements.get(index).point().address()));
    unreportedIndexes.set(0, measurements.size());
  }

  /** See {@link DeviceConnector.SessionFactory}. */
  public static DeviceSession createSession(Station station, Clock clock, Channel channel) {
    int timeoutMs = station.getSpec().timeoutMs();
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(timeoutMs, 0, 0, TimeUnit.MILLISECONDS),
            new APDUDecoder(),
            new APDUEncoder(),
            new Iec104Link(timeoutMs));
    return new Iec104Session(station, clock, channel);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event == Iec104Link.Event.STARTED) {
      startInterrogation();
    }
  }

  @Override
  protected void sendRequest(DeviceRequest request) {
    unconfirmedCommand = CommandAsdus.createCommand(spec, request, clock.getUnixUs());
    sendMessage(unconfirmedCommand);
  }

  @Override
  protected void handleIdle() {}

  @Override
  protected void handleMessage(Object message) {
    Asdu asdu = (Asdu) message;
    if (asdu.commonAddress() != spec.address() || asdu.isTest()) {
      return;
    }
    MonitoredType type = MonitoredType.findType(asdu.typeId());
    if (type != null) {
      type.decodeValues(asdu, (address, rawValue) -> handleValue(type, address, rawValue));
    } else if (asdu.typeId() == Asdu.INTERROGATION_TYPE) {
      handleInterrogationResponse(asdu);
    } else if (asdu.typeId() == Asdu.END_OF_INITIALIZATION_TYPE && station.isOnline()) {
      startInterrogation();
    } else if (unconfirmedCommand != null
        && CommandAsdus.isResponse(asdu, unconfirmedCommand, spec)) {
      unconfirmedCommand = null;
      finishResponse();
      station.handleResponse(asdu.findRefusal(), clock.getUnixUs());
    }
  }

  private void handleValue(MonitoredType type, int address, double rawValue) {
    for (int index : indexesByAddress.getOrDefault(address, List.of())) {
      unreportedIndexes.clear(index);
      if (spec.measurements().get(index).point().type() == type.pointType) {
        station.setValue(index, rawValue);
      } else {
        station.rejectValue(index, "the station sends it with type " + type.pointType.getKeyword());
      }
    }
  }

  private void startInterrogation() {
    sendMessage(CommandAsdus.createInterrogation(spec));
    long timeoutMs = (long) INTERROGATION_TIMEOUT_FACTOR * spec.timeoutMs();
    setInterrogationTimer(
        timeoutMs, () -> closeSession("the interrogation did not end within " + timeoutMs + " ms"));
  }

  private void handleInterrogationResponse(Asdu response) {
    String refusal = response.findRefusal();
    // A station that is busy can refuse a later interrogation, and still send every change.
    if (refusal != null && !station.isOnline()) {
      closeSession("the station refused the interrogation: " + refusal);
    } else if (refusal != null || response.getCause() == Asdu.ACTIVATION_TERMINATION) {
      unreportedIndexes.stream()
          .forEach(index -> station.rejectValue(index, "the station has not sent its address"));
      station.setOnline();
      setInterrogationTimer(spec.pollMs(), this::startInterrogation);
    }
  }

  private void setInterrogationTimer(long delayMs, Runnable task) {
    if (interrogationTimer != null) {
      interrogationTimer.cancel(false);
    }
    interrogationTimer = scheduleTask(delayMs, task);
  }
}
