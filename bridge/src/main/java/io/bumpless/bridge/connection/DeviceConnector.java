package io.bumpless.bridge.connection;

import io.bumpless.bridge.control.Station;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.cluster.AddressCache;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to a station's device open. It runs on that station's event loop. */
public final class DeviceConnector {
  private static final long RECONNECT_DELAY_MS = 500;

  /** Adds a protocol's codecs to {@code channel}, and returns the handler that follows them. */
  @FunctionalInterface
  public interface SessionFactory {
    DeviceSession createSession(Station station, Clock clock, Channel channel);
  }

  private final Station station;
  private final Clock clock;
  private final EventLoop loop;
  private final SessionFactory sessionFactory;
  private @Nullable DeviceSession session;
  private int attemptCount;

  public DeviceConnector(
      Station station, Clock clock, EventLoop loop, SessionFactory sessionFactory) {
    this.station = station;
    this.clock = clock;
    this.loop = loop;
    this.sessionFactory = sessionFactory;
  }

  /** Connects in the background, and again after each failure, until the loop stops. */
  public void connect() {
    InetAddress literal = AddressCache.parseLiteral(station.getSpec().host());
    if (literal != null) {
      openChannel(literal);
      return;
    }
    var _ =
        AddressCache.getShared()
            .lookUpHost(station.getSpec().host())
            .whenCompleteAsync(
                (addresses, failure) -> {
                  if (failure == null) {
                    openChannel(addresses.get(Math.floorMod(attemptCount++, addresses.size())));
                  } else {
                    handleFailure(failure);
                  }
                },
                loop);
  }

  public void sendDueRequest() {
    if (session != null) {
      session.sendDueRequest();
    }
  }

  private void openChannel(InetAddress address) {
    int timeoutMs = station.getSpec().timeoutMs();
    ChannelFuture connection =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
            .option(ChannelOption.TCP_NODELAY, true)
            // The kernel would otherwise retransmit a command for minutes, also after this process
            // has closed the socket, or has been killed or paused.
            .option(ChannelOption.SO_LINGER, 0)
            .option(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMs)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    session = sessionFactory.createSession(station, clock, channel);
                    channel.pipeline().addLast(session);
                  }
                })
            .connect(address, station.getSpec().port());
    var _ =
        connection.addListener(
            _ -> {
              if (connection.isSuccess()) {
                var _ = connection.channel().closeFuture().addListener(_ -> scheduleReconnection());
              } else {
                handleFailure(connection.cause());
              }
            });
  }

  private void handleFailure(Throwable failure) {
    station.setOffline(DeviceSession.describeFailure(failure), clock.getUnixUs());
    scheduleReconnection();
  }

  private void scheduleReconnection() {
    session = null;
    if (!loop.isShuttingDown()) {
      var _ = loop.schedule(this::connect, RECONNECT_DELAY_MS, TimeUnit.MILLISECONDS);
    }
  }
}
