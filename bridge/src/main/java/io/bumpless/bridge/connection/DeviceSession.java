package io.bumpless.bridge.connection;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.bumpless.bridge.control.DeviceRequest;
import io.bumpless.bridge.control.Station;
import io.bumpless.bridge.points.CommandSpec;
import io.bumpless.bridge.points.StationSpec;
import io.bumpless.runtime.Clock;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection to a device: the part of the last handler that both protocols share. */
public abstract class DeviceSession extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeviceSession.class);

  /** How Netty starts the message of a failed system call. */
  private static final Pattern SYSTEM_CALL_PREFIX =
      Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: ");

  protected final Station station;
  protected final StationSpec spec;
  protected final Clock clock;
  protected final Channel channel;
  private @Nullable ScheduledFuture<?> responseTimer;
  private boolean isClosed;

  protected DeviceSession(Station station, Clock clock, Channel channel) {
    this.station = station;
    this.spec = station.getSpec();
    this.clock = clock;
    this.channel = channel;
  }

  /** Sends the station's next request, if there is one and the device can take it now. */
  public final void sendDueRequest() {
    if (!isClosed && responseTimer == null && channel.isActive()) {
      Optional<DeviceRequest> request = station.takeRequest(clock.getUnixUs());
      if (request.isPresent()) {
        sendRequest(request.get());
        awaitResponse();
        logRequest(request.get());
      } else {
        handleIdle();
      }
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    // A decoder passes on the rest of its buffer after a failure.
    if (!isClosed) {
      handleMessage(message);
      station.checkFeedback();
      sendDueRequest();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    closeSession("the station closed the connection");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeSession(describeFailure(cause));
  }

  protected abstract void sendRequest(DeviceRequest request);

  protected abstract void handleMessage(Object message);

  /** Called when no response is outstanding, and the station has no request. */
  protected abstract void handleIdle();

  /** Holds back further requests until {@link #finishResponse}, or closes after the timeout. */
  protected final void awaitResponse() {
    responseTimer =
        scheduleTask(
            spec.timeoutMs(), () -> closeSession("no response within " + spec.timeoutMs() + " ms"));
  }

  protected final void finishResponse() {
    requireNonNull(responseTimer).cancel(false);
    responseTimer = null;
  }

  /** Runs {@code task} after the delay, unless the session has closed by then. */
  protected final ScheduledFuture<?> scheduleTask(long delayMs, Runnable task) {
    return channel
        .eventLoop()
        .schedule(
            () -> {
              if (!isClosed) {
                task.run();
              }
            },
            delayMs,
            TimeUnit.MILLISECONDS);
  }

  protected final void sendMessage(Object message) {
    var _ = channel.writeAndFlush(message, channel.voidPromise());
  }

  protected final void closeSession(String cause) {
    if (!isClosed) {
      isClosed = true;
      station.setOffline(cause, clock.getUnixUs());
      var _ = channel.close();
    }
  }

  static String describeFailure(Throwable failure) {
    Throwable cause = requireNonNullElse(failure.getCause(), failure);
    return cause instanceof IOException && cause.getMessage() != null
        ? SYSTEM_CALL_PREFIX.matcher(cause.getMessage()).replaceFirst("")
        : cause.toString();
  }

  /** It runs after the write, so that a blocked log cannot make that late. */
  private void logRequest(DeviceRequest request) {
    if (request.command().rule() instanceof CommandSpec.Trigger) {
      LOGGER.info("{}: {} of command {}", spec.name(), request.phase(), request.command().name());
    }
  }
}
