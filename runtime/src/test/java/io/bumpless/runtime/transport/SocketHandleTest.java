package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SocketHandleTest {
  @Test
  void reportsAnUncheckedExceptionAsAFailureOfItsSocket() throws Exception {
    IoEventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    // An unconnected socket reports a hang-up at once.
    SocketHandle handle =
        new SocketHandle(Socket.newSocketStream(), group.next()) {
          @Override
          void handleReadiness(boolean isReadable, boolean isWritable) {
            throw new IllegalStateException("defect");
          }

          @Override
          void handleFailure(IOException cause) {
            close();
            failure.complete(cause);
          }
        };
    try {
      handle.eventLoop.execute(() -> handle.setInterest(true, false));

      assertThat(failure.get(30, TimeUnit.SECONDS)).hasRootCauseMessage("defect");
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
