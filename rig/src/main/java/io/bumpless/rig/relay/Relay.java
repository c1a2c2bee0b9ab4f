package io.bumpless.rig.relay;

import io.bumpless.rig.scenario.FaultEffect;
import io.bumpless.runtime.host.ThreadPriority;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * A TCP proxy that partitions, delays and rate-limits traffic without privileges. The address on
 * which it accepts a connection tells it both ends. It starts no thread until it has a route.
 */
@SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
public final class Relay implements AutoCloseable {
  private static final int CORES_PER_THREAD = 8;

  /** Epoll's timers have microsecond resolution; those of NIO round each delay to a millisecond. */
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD),
          ThreadPriority.CYCLE.createFactory("relay"),
          EpollIoHandler.newFactory());

  private final LinkConditions conditions = new LinkConditions();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Map<Forwarder, EventExecutor> forwarders = new ConcurrentHashMap<>();

  /**
   * Accepts the connections of {@code client} to {@code server} on {@code listenAddress}, and
   * delays each direction by {@code delayUs}.
   */
  public record Route(
      String client,
      InetSocketAddress listenAddress,
      String server,
      InetSocketAddress serverAddress,
      long delayUs) {}

  /** Returns the bound address, which differs from the route's only if that has port 0. */
  public InetSocketAddress addRoute(Route route) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EpollServerSocketChannel.class)
            .handler(
                new ChannelInboundHandlerAdapter() {
                  @Override
                  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                    failure.complete(cause);
                    context.close();
                  }
                })
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    connectServer(route, channel);
                  }
                })
            .bind(route.listenAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "the relay cannot listen on " + route.listenAddress + ": " + binding.cause(),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  /**
   * Applies {@code effect} to the traffic of {@code nodes}, and returns the action that undoes it.
   */
  public Runnable applyEffect(FaultEffect.LinkEffect effect, Set<String> nodes) {
    LinkConditions.Condition condition = new LinkConditions.Condition(effect, nodes);
    updateConditions(() -> conditions.add(condition));
    return () -> updateConditions(() -> conditions.remove(condition));
  }

  /** Completes when the relay cannot create a socket, as without file descriptors. */
  public CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void updateConditions(Runnable update) {
    update.run();
    forwarders.forEach((forwarder, loop) -> loop.execute(forwarder::forwardData));
  }

  private void connectServer(Route route, Channel client) {
    ChannelFuture connection =
        new Bootstrap()
            .group(client.eventLoop())
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(route.serverAddress);
    if (connection.cause() instanceof ChannelException cause) {
      failure.complete(cause);
      client.close();
      return;
    }
    Channel server = connection.channel();
    // A close makes Netty read the remaining data even without AUTO_READ, and drop it if no handler
    // takes it.
    Forwarder upstream = startForwarder(route.client, client, route.server, server, route.delayUs);
    connection.addListener(
        _ -> {
          if (!connection.isSuccess()) {
            server.close();
          }
          startForwarder(route.server, server, route.client, client, route.delayUs);
          upstream.forwardData();
        });
  }

  private Forwarder startForwarder(
      String sender, Channel source, String receiver, Channel destination, long delayUs) {
    Forwarder forwarder = new Forwarder(conditions, sender, source, receiver, destination, delayUs);
    source.pipeline().addLast(forwarder);
    forwarders.put(forwarder, source.eventLoop());
    destination
        .closeFuture()
        .addListener(
            _ -> {
              forwarders.remove(forwarder);
              forwarder.forwardData();
            });
    forwarder.forwardData();
    return forwarder;
  }
}
