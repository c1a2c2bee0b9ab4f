package io.bumpless.bridge.connection;

import static io.bumpless.bridge.TestSupport.TIMING;

import io.bumpless.bridge.TestSupport;
import io.bumpless.bridge.control.Station;
import io.bumpless.bridge.points.StationSpec;
import io.bumpless.client.substation.SealedInput;
import io.bumpless.runtime.Clock;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/** A station and its session on a channel in virtual time. Bytes are written in hexadecimal. */
public final class EmbeddedSession implements Clock {
  /** 2030-03-04 05:06:07.050 UTC. */
  private static final long START_US = 1_898_831_167_050_000L;

  public final Station station;
  private final MockTicker ticker = Ticker.newMockTicker();
  private final EmbeddedChannel channel =
      EmbeddedChannel.builder().register(false).ticker(ticker).build();
  private final DeviceSession session;
  private long nowUs = START_US;

  public EmbeddedSession(StationSpec spec, DeviceConnector.SessionFactory factory)
      throws Exception {
    station = new Station(spec, TIMING, 1, new SplittableRandom(1));
    session = factory.createSession(station, this, channel);
    channel.pipeline().addLast(session);
    channel.register();
  }

  public void receiveBytes(String hex) {
    channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex.replace(" ", ""))));
  }

  public List<String> takeSentMessages() {
    List<String> messages = new ArrayList<>();
    for (ByteBuf bytes; (bytes = channel.readOutbound()) != null; bytes.release()) {
      messages.add(ByteBufUtil.hexDump(bytes));
    }
    return messages;
  }

  public void advanceTime(long durationMs) {
    nowUs += 1000 * durationMs;
    ticker.advanceMillis(durationMs);
    channel.runPendingTasks();
  }

  /** Hands over the command of the next tick, whose input is this bridge's. */
  public void runTick(Number... words) {
    advanceTime(1000 / TIMING.rateHz());
    long tick = TIMING.getTickAt(nowUs);
    station.checkTimeouts(nowUs);
    station.handleSeal(tick, SealedInput.OWN, TIMING.deadlineUs());
    station.handleCommand(tick, TestSupport.encodeWords(words), nowUs);
    session.sendDueRequest();
  }

  public boolean isOpen() {
    return channel.isOpen();
  }

  public String describeProblems() {
    return String.join("\n", station.listProblems(nowUs));
  }

  @Override
  public long getUnixUs() {
    return nowUs;
  }

  @Override
  public long getMonotonicNs() {
    return 1000 * nowUs;
  }

  @Override
  public long getThreadCpuNs() {
    return 0;
  }
}
