package io.bumpless.bridge.modbus;

import com.digitalpetri.modbus.ExceptionCode;
import com.digitalpetri.modbus.MbapHeader;
import com.digitalpetri.modbus.ModbusPduSerializer;
import com.digitalpetri.modbus.ModbusTcpFrame;
import com.digitalpetri.modbus.exceptions.ModbusException;
import com.digitalpetri.modbus.pdu.ModbusRequestPdu;
import com.digitalpetri.modbus.tcp.ModbusTcpCodec;
import io.bumpless.bridge.connection.DeviceConnector;
import io.bumpless.bridge.connection.DeviceSession;
import io.bumpless.bridge.control.DeviceRequest;
import io.bumpless.bridge.control.Station;
import io.bumpless.runtime.Clock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Modbus TCP client. It has one request outstanding, as many devices require, and a write goes
 * before the rest of a poll.
 */
public final class ModbusSession extends DeviceSession {
  private static final int MAX_REQUEST_BYTES = 16;
  private static final int EXCEPTION_FLAG = 0x80;

  /**
   * The response to a write repeats its function code and address. The value can differ, because
   * some devices read back a coil that resets itself.
   */
  private static final int ECHO_BYTES = 3;

  private final List<ReadBlock> blocks;
  private final Deque<ReadBlock> dueBlocks = new ArrayDeque<>();
  private int transactionId;
  private @Nullable Transaction transaction;

  /** A request that awaits its response. {@code block} is null for a write. */
  private record Transaction(ByteBuffer pdu, @Nullable ReadBlock block) {}

  private ModbusSession(Station station, Clock clock, Channel channel) {
    super(station, clock, channel);
    blocks = ReadBlock.planBlocks(spec.measurements());
  }

  /** See {@link DeviceConnector.SessionFactory}. */
  public static DeviceSession createSession(Station station, Clock clock, Channel channel) {
    channel.pipeline().addLast(new ModbusTcpCodec());
    return new ModbusSession(station, clock, channel);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startPoll();
  }

  @Override
  protected void sendRequest(DeviceRequest request) {
    sendPdu(
        ModbusValues.createWrite(
            request.command().point(), request.rawValue(), spec.isLowWordFirst()),
        null);
  }

  @Override
  protected void handleIdle() {
    ReadBlock block = dueBlocks.peekFirst();
    if (block != null) {
      sendPdu(block.createRequest(), block);
      awaitResponse();
    }
  }

  @Override
  protected void handleMessage(Object message) {
    ModbusTcpFrame response = (ModbusTcpFrame) message;
    Transaction answered = transaction;
    ByteBuffer pdu = response.pdu();
    if (answered == null
        || response.header().transactionId() != transactionId
        || response.header().protocolId() != 0
        || pdu.remaining() < 2
        || (pdu.get(0) & 0xFF & ~EXCEPTION_FLAG) != answered.pdu.get(0)) {
      closeSession("the station sent a response that matches no request");
      return;
    }
    transaction = null;
    finishResponse();
    if ((pdu.get(0) & EXCEPTION_FLAG) != 0) {
      handleException(answered.block, pdu.get(1) & 0xFF);
    } else if (answered.block != null) {
      handleData(answered.block, pdu);
    } else if (pdu.remaining() > ECHO_BYTES
        && pdu.slice(0, ECHO_BYTES).equals(answered.pdu.slice(0, ECHO_BYTES))) {
      finishWrite(null);
    } else {
      closeSession("the response to a write has another address");
    }
  }

  private void startPoll() {
    if (dueBlocks.isEmpty()) {
      dueBlocks.addAll(blocks);
      sendDueRequest();
    }
    var _ = scheduleTask(spec.pollMs(), this::startPoll);
  }

  private void handleException(@Nullable ReadBlock block, int code) {
    ExceptionCode known = ExceptionCode.from(code).orElse(null);
    String cause = "Modbus exception " + code + (known == null ? "" : " (" + known + ")");
    if (known == ExceptionCode.GATEWAY_PATH_UNAVAILABLE
        || known == ExceptionCode.GATEWAY_TARGET_DEVICE_FAILED_TO_RESPONSE) {
      closeSession(cause);
    } else if (block == null) {
      finishWrite(cause);
    } else {
      String range =
          " for addresses " + block.address() + " to " + (block.address() + block.count() - 1);
      block.indexes().forEach(index -> station.rejectValue(index, cause + range));
      finishBlock();
    }
  }

  /** The response to each read is the function code, a byte count and the data. */
  private void handleData(ReadBlock block, ByteBuffer pdu) {
    byte[] data = new byte[block.getSizeBytes()];
    if ((pdu.get(1) & 0xFF) != data.length || pdu.remaining() != 2 + data.length) {
      closeSession("a response does not have the " + data.length + " bytes that were requested");
      return;
    }
    pdu.get(2, data);
    for (int index : block.indexes()) {
      station.setValue(
          index,
          ModbusValues.decodeValue(
              spec.measurements().get(index), block, data, spec.isLowWordFirst()));
    }
    finishBlock();
  }

  /** A due read goes next, so that frequent writes cannot keep the measurements old. */
  private void finishWrite(@Nullable String refusal) {
    station.handleResponse(refusal, clock.getUnixUs());
    handleIdle();
  }

  private void finishBlock() {
    dueBlocks.removeFirst();
    if (dueBlocks.isEmpty()) {
      station.setOnline();
    }
  }

  private void sendPdu(ModbusRequestPdu request, @Nullable ReadBlock block) {
    ByteBuffer pdu = ByteBuffer.allocate(MAX_REQUEST_BYTES);
    try {
      ModbusPduSerializer.DefaultRequestSerializer.INSTANCE.encode(request, pdu);
    } catch (ModbusException e) {
      throw new IllegalArgumentException("cannot encode " + request, e);
    }
    pdu.flip();
    transactionId = (transactionId + 1) & 0xFFFF;
    transaction = new Transaction(pdu, block);
    MbapHeader header = new MbapHeader(transactionId, 0, 1 + pdu.remaining(), spec.address());
    sendMessage(new ModbusTcpFrame(header, pdu.duplicate()));
  }
}
