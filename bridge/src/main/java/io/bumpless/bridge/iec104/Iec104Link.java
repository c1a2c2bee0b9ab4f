package io.bumpless.bridge.iec104;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import org.eclipse.neoscada.protocol.iec60870.apci.InformationTransfer;
import org.eclipse.neoscada.protocol.iec60870.apci.Supervisory;
import org.eclipse.neoscada.protocol.iec60870.apci.UnnumberedControl;

/**
 * The link layer of a controlling station: it starts the transfer, numbers and acknowledges units,
 * and tests an idle connection. It needs no send window, because the next handler waits for the
 * confirmation of each unit, which acknowledges it.
 */
final class Iec104Link extends ChannelDuplexHandler {
  private static final int SEQUENCE_MODULUS = 1 << 15;

  /** The event that tells the next handler that it may send units. */
  enum Event {
    STARTED
  }

  private final int timeoutMs;
  private int sendSequence;
  private int receiveSequence;
  private int acknowledgedSequence;
  private boolean isStarted;

  /** An {@link IdleStateHandler} with {@code timeoutMs} must precede this handler. */
  Iec104Link(int timeoutMs) {
    this.timeoutMs = timeoutMs;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendControl(context, UnnumberedControl.Function.STARTDT_ACT);
    context.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    if (message instanceof InformationTransfer transfer) {
      context.fireChannelRead(receiveUnit(transfer));
    } else if (message instanceof UnnumberedControl control) {
      if (control.getFunction() == UnnumberedControl.Function.TESTFR_ACT) {
        sendControl(context, UnnumberedControl.Function.TESTFR_CONFIRM);
      } else if (control.getFunction() == UnnumberedControl.Function.STARTDT_CONFIRM
          && !isStarted) {
        isStarted = true;
        context.fireUserEventTriggered(Event.STARTED);
      }
    }
  }

  /** Acknowledges after each read, which suits any window of the station. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (acknowledgedSequence != receiveSequence) {
      acknowledgedSequence = receiveSequence;
      var _ = context.writeAndFlush(new Supervisory(receiveSequence));
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf data = Unpooled.wrappedBuffer(((Asdu) message).encodeBytes());
    var _ = context.write(new InformationTransfer(sendSequence, receiveSequence, data), promise);
    sendSequence = (sendSequence + 1) % SEQUENCE_MODULUS;
    acknowledgedSequence = receiveSequence;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof IdleStateEvent idle) {
      if (!isStarted || !idle.isFirst()) {
        throw new IOException(
            "no response to "
                + (isStarted ? "TESTFR" : "STARTDT")
                + " within "
                + timeoutMs
                + " ms");
      }
      sendControl(context, UnnumberedControl.Function.TESTFR_ACT);
    }
  }

  private Asdu receiveUnit(InformationTransfer transfer) throws IOException {
    ByteBuf data = requireNonNullElse(transfer.getData(), Unpooled.EMPTY_BUFFER);
    byte[] bytes = ByteBufUtil.getBytes(data);
    data.release();
    if (transfer.getSendSequenceNumber() != receiveSequence) {
      throw new IOException(
          "the station sent sequence number %d; expected %d"
              .formatted(transfer.getSendSequenceNumber(), receiveSequence));
    }
    receiveSequence = (receiveSequence + 1) % SEQUENCE_MODULUS;
    return Asdu.decodeBytes(bytes);
  }

  private static void sendControl(
      ChannelHandlerContext context, UnnumberedControl.Function function) {
    var _ = context.writeAndFlush(new UnnumberedControl(function));
  }
}
