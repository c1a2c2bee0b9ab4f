package io.bumpless.runtime.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A non-blocking socket that an event loop polls, level-triggered. It is confined to that loop. */
abstract class SocketHandle implements EpollIoHandle {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketHandle.class);

  final Socket socket;
  IoEventLoop eventLoop;
  private @Nullable IoRegistration registration;
  private EpollIoOps interest = EpollIoOps.NONE;

  SocketHandle(Socket socket, IoEventLoop eventLoop) {
    this.socket = socket;
    this.eventLoop = eventLoop;
  }

  /** Reacts to readiness. An error or a hang-up counts as both kinds. */
  abstract void handleReadiness(boolean isReadable, boolean isWritable) throws IOException;

  abstract void handleFailure(IOException cause);

  @Override
  public final void handle(IoRegistration source, IoEvent event) {
    int ready = ((EpollIoEvent) event).ops().value();
    try {
      handleReadiness(ready != EpollIoOps.EPOLLOUT.value(), ready != EpollIoOps.EPOLLIN.value());
    } catch (IOException e) {
      handleFailure(e);
    } catch (RuntimeException e) {
      // Netty would keep the socket open, and put the whole event loop to sleep for a second.
      handleFailure(new IOException(e));
    }
  }

  @Override
  public final Socket fd() {
    return socket;
  }

  @Override
  public void close() {
    setInterest(false, false);
    try {
      socket.close();
    } catch (IOException e) {
      LOGGER.debug("Cannot close {}", socket, e);
    }
  }

  /** Leaves the current loop. The next {@link #setInterest}, on {@code newLoop}, joins that. */
  final void replaceEventLoop(IoEventLoop newLoop) {
    setInterest(false, false);
    eventLoop = newLoop;
  }

  /** Without any interest the socket leaves the loop, which would still report its errors. */
  final void setInterest(boolean isReading, boolean isWriting) {
    EpollIoOps reading = isReading ? EpollIoOps.EPOLLIN : EpollIoOps.NONE;
    EpollIoOps requested = isWriting ? reading.with(EpollIoOps.EPOLLOUT) : reading;
    if (requested.value() == interest.value() || eventLoop.isShuttingDown()) {
      return;
    }
    interest = requested;
    if (isReading || isWriting) {
      if (registration == null) {
        registration = eventLoop.register(this).syncUninterruptibly().getNow();
      }
      registration.submit(requested);
    } else {
      requireNonNull(registration).cancel();
      registration = null;
    }
  }
}
