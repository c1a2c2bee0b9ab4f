package io.bumpless.bridge;

import static java.util.Objects.requireNonNull;

import io.bumpless.bridge.points.PointList;
import io.bumpless.bridge.points.StationSpec;
import io.bumpless.client.substation.Command;
import io.bumpless.client.substation.SealedInput;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.client.substation.SubstationListener;
import io.bumpless.model.Timing;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.host.SystemClock;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Connects the devices of a point list to a cluster. Any thread may call it. */
public final class Bridge implements AutoCloseable {
  private static final int STATIONS_PER_THREAD = 256;

  /** A double holds the identifier exactly. */
  private static final long ID_BOUND = 1L << 53;

  /** Applies only until a gateway reports the network's deadline. */
  private static final long INITIAL_DEADLINE_US = 100_000;

  /** Opens the bridge's client. */
  @FunctionalInterface
  public interface ClientFactory {
    SubstationClient connectClient(Timing timing, SubstationListener listener) throws IOException;
  }

  private final EventLoopGroup threads;
  private final List<StationLoop> loops = new ArrayList<>();
  private final Map<String, StationLoop> loopsByStation = new HashMap<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private final SubstationClient client;

  /** Starts a bridge, which operators see as {@code name}. It connects in the background. */
  public Bridge(String name, PointList points, ClientFactory clientFactory) throws IOException {
    Timing timing = new Timing(points.rateHz(), INITIAL_DEADLINE_US, 0);
    client = clientFactory.connectClient(timing, new CommandListener());
    List<StationSpec> stations = points.stations();
    int threadCount =
        Math.min(
            Math.ceilDiv(stations.size(), STATIONS_PER_THREAD),
            Runtime.getRuntime().availableProcessors());
    threads =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory("bridge"), EpollIoHandler.newFactory());
    Clock clock = new SystemClock();
    for (int index = 0; index < threadCount; index++) {
      loops.add(new StationLoop(threads.next(), timing, clock, termination));
    }
    long bridgeId = new SecureRandom().nextLong(ID_BOUND);
    for (int index = 0; index < stations.size(); index++) {
      StationLoop loop = loops.get(index % threadCount);
      loop.addStation(stations.get(index), bridgeId);
      loopsByStation.put(stations.get(index).name(), loop);
    }
    var _ =
        client
            .getTermination()
            .exceptionally(
                failure -> {
                  termination.completeExceptionally(failure);
                  return null;
                });
    client.addSubstations(stations.stream().map(StationSpec::name).toList());
    loops.forEach(loop -> loop.start(client, name));
  }

  public BridgeReport createReport() {
    return loops.stream()
        .map(loop -> loop.requestReport().join())
        .reduce(new BridgeReport(0, 0, 0, List.of()), BridgeReport::addReport);
  }

  /** Completes on {@link #close}, or with the exception that has stopped the bridge's work. */
  public CompletableFuture<Void> getTermination() {
    return termination.copy();
  }

  @Override
  public void close() {
    termination.complete(null);
    client.close();
    var _ = threads.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class CommandListener implements SubstationListener {
    @Override
    public void handleSeal(String substation, long tick, SealedInput input, long deadlineUs) {
      requireNonNull(loopsByStation.get(substation))
          .handleSeal(substation, tick, input, deadlineUs);
    }

    @Override
    public void executeCommand(Command command) {
      requireNonNull(loopsByStation.get(command.substation()))
          .handleCommand(command.substation(), command.tick(), command.payload());
    }
  }
}
