package io.bumpless.runtime.transport;

import io.bumpless.runtime.Transport.TrafficClass;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Reads the byte that precedes TLS on an accepted connection, and hands the connection to the event
 * loop of the traffic class that it names. So one port serves both classes.
 */
final class TrafficClassReader extends SocketHandle {
  private static final long TIMEOUT_SECONDS = 5;

  private final PoolGroup cyclePools;
  private final PoolGroup bulkPools;
  private boolean isHandedOver;

  TrafficClassReader(Socket socket, PoolGroup cyclePools, PoolGroup bulkPools) {
    super(socket, cyclePools.getListenerPool().eventLoop);
    this.cyclePools = cyclePools;
    this.bulkPools = bulkPools;
  }

  void start() {
    setInterest(true, false);
    var _ = eventLoop.schedule(this::close, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    if (!isHandedOver) {
      super.close();
    }
  }

  @Override
  void handleReadiness(boolean isReadable, boolean isWritable) throws IOException {
    SocketBuffer received = cyclePools.getListenerPool().buffers.received();
    received.bytes.clear().limit(1);
    received.receiveFrom(socket);
    if (received.bytes.hasRemaining()) {
      return;
    }
    int ordinal = received.bytes.get(0);
    if (ordinal == TrafficClass.CYCLE.ordinal()) {
      handOver(cyclePools.selectHandshakePool());
    } else if (ordinal == TrafficClass.BULK.ordinal()) {
      handOver(bulkPools.selectHandshakePool());
    } else {
      cyclePools
          .getListenerPool()
          .logFailure(
              socket.remoteAddress(),
              new IOException("the first byte is " + ordinal + ", not a traffic class"));
      close();
    }
  }

  @Override
  void handleFailure(IOException cause) {
    close();
  }

  private void handOver(ConnectionPool pool) {
    if (!pool.eventLoop.isShuttingDown()) {
      isHandedOver = true;
      setInterest(false, false);
      pool.eventLoop.execute(() -> pool.acceptSocket(socket));
    }
  }
}
