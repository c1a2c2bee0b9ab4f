package io.bumpless.runtime.transport;

import io.bumpless.runtime.Transport.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Reads the byte that precedes TLS on an accepted connection, and hands the connection to the event
 * loop of the traffic class that it names. So one port serves both classes.
 */
final class TrafficClassReader extends ChannelInboundHandlerAdapter {
  private static final long TIMEOUT_SECONDS = 5;

  private final ConnectionPool cyclePool;
  private final ConnectionPool bulkPool;
  private boolean isHandedOver;

  TrafficClassReader(ConnectionPool cyclePool, ConnectionPool bulkPool) {
    this.cyclePool = cyclePool;
    this.bulkPool = bulkPool;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable closeIfSilent =
        () -> {
          if (!isHandedOver) {
            var _ = context.close();
          }
        };
    var _ = context.executor().schedule(closeIfSilent, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    Channel channel = context.channel();
    int ordinal = bytes.readByte();
    isHandedOver = true;
    channel.pipeline().remove(this);
    if (ordinal == TrafficClass.CYCLE.ordinal()) {
      handOver(cyclePool, channel, bytes);
    } else if (ordinal == TrafficClass.BULK.ordinal()) {
      channel.config().setAutoRead(false);
      channel
          .deregister()
          .addListener(
              _ ->
                  bulkPool
                      .eventLoop
                      .register(channel)
                      .addListener(_ -> handOver(bulkPool, channel, bytes)));
    } else {
      bytes.release();
      cyclePool.logFailure(
          channel.remoteAddress(),
          new IOException("the first byte is " + ordinal + ", not a traffic class"));
      var _ = channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private static void handOver(ConnectionPool pool, Channel channel, ByteBuf firstBytes) {
    if (channel.isActive()) {
      pool.acceptChannel(channel);
      channel.pipeline().fireChannelRead(firstBytes).fireChannelReadComplete();
      channel.config().setAutoRead(true);
    } else {
      firstBytes.release();
    }
  }
}
