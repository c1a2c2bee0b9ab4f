package io.bumpless.runtime.transport;

import io.bumpless.runtime.cluster.ListenAddress;
import io.bumpless.runtime.cluster.Member;
import io.netty.channel.unix.Socket;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Accepts the connections to a node's TCP port. */
final class PortListener extends SocketHandle {
  /** What Netty writes for an accepted IPv6 address. */
  private static final int ADDRESS_BYTES = 26;

  private static final long RETRY_DELAY_MS = 200;

  /** One per turn is too slow for a loop whose turns are long. */
  private static final int MAX_ACCEPTS_PER_TURN = 16;

  private final PoolGroup cyclePools;
  private final PoolGroup bulkPools;

  PortListener(Socket socket, PoolGroup cyclePools, PoolGroup bulkPools) {
    super(socket, cyclePools.getListenerPool().eventLoop);
    this.cyclePools = cyclePools;
    this.bulkPools = bulkPools;
  }

  /** Opens the port of {@code member}. Any thread may call it. */
  void open(Member member) throws IOException {
    try {
      socket.setReuseAddress(true);
      var address = new InetSocketAddress(ListenAddress.resolveHost(member.host()), member.port());
      socket.bind(address);
      socket.listen(NetUtil.SOMAXCONN);
    } catch (IOException e) {
      close();
      throw new IOException(
          "cannot listen on %s:%d: %s".formatted(member.host(), member.port(), e), e);
    }
    eventLoop.execute(() -> setInterest(true, false));
  }

  @Override
  void handleReadiness(boolean isReadable, boolean isWritable) throws IOException {
    for (int count = 0; count < MAX_ACCEPTS_PER_TURN; count++) {
      int descriptor = socket.accept(new byte[ADDRESS_BYTES]);
      if (descriptor < 0) {
        return;
      }
      new TrafficClassReader(new Socket(descriptor), cyclePools, bulkPools).start();
    }
  }

  /** Pauses, because a lack of file descriptors would otherwise keep the loop busy. */
  @Override
  void handleFailure(IOException cause) {
    cyclePools.getListenerPool().logFailure("a new peer", cause);
    setInterest(false, false);
    var _ =
        eventLoop.schedule(() -> setInterest(true, false), RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
  }
}
