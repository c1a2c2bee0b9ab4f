package io.bumpless.bridge.modbus;

import static io.bumpless.bridge.TestSupport.TIMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.bridge.TestSupport;
import io.bumpless.bridge.connection.DeviceConnector;
import io.bumpless.bridge.control.Station;
import io.bumpless.bridge.points.StationSpec;
import io.bumpless.client.substation.SealedInput;
import io.bumpless.runtime.Clock;
import io.bumpless.runtime.host.SystemClock;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and writes a pymodbus server, over TCP. */
@Timeout(60)
class PymodbusTest {
  private static final long DEADLINE_US = 60_000_000;

  private final Clock clock = new SystemClock();
  private final EventLoop loop =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
  private Process server;
  private BufferedReader serverOutput;
  private Station station;
  private DeviceConnector connector;
  private long tick = TIMING.getTickAt(clock.getUnixUs());

  PymodbusTest() throws IOException {}

  @AfterEach
  void stop() {
    var _ = loop.parent().shutdownGracefully(0, 0, TimeUnit.SECONDS);
    if (server != null) {
      server.destroyForcibly();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAndWritesEachType(boolean isLowWordFirst) throws Exception {
    startStation(
        isLowWordFirst,
        """
        measurements:
          - {name: a, table: input_register, address: 0, type: int16, scale: 0.5, offset: 10}
          - {name: b, table: input_register, address: 1, type: uint16}
          - {name: c, table: input_register, address: 1, type: bit, bit: 2}
          - {name: d, table: input_register, address: 1, type: bit, bit: 3}
          - {name: e, table: input_register, address: 2, type: int32}
          - {name: f, table: input_register, address: 4, type: uint32}
          - {name: g, table: input_register, address: 6, type: float}
          - {name: coil, table: coil, address: 9}
          - {name: tap, table: holding_register, address: 0, type: int16}
          - {name: power, table: holding_register, address: 2, type: float}
          - {name: energy, table: holding_register, address: 4, type: uint32}
        commands:
          - {name: trip, when: 2, table: coil, address: 9, write: 1, feedback: coil, expect: 1}
          - {name: tap, index: 1, table: holding_register, address: 0, type: int16, min: -9, max: 9, feedback: tap}
          - {name: power, index: 2, table: holding_register, address: 2, type: float, min: 0, max: 9, feedback: power}
          - {name: energy, index: 3, table: holding_register, address: 4, type: uint32, min: 0, max: 4e9, feedback: energy}
        """);
    assertThat(readMeasurements())
        .containsExactly(9, 0x8004, 1, 0, -70_000, 4e9, 49.75, 0, 0, 0, 0);

    runTick(0, 0.0, 0.0, 0.0);
    runTick(2, -3.0, 1.5, 3e9);

    assertThat(serverOutput.lines().limit(4))
        .containsExactly("coil 9 True", "register 0 -3", "register 2 1.5", "register 4 3000000000");
    waitUntil(() -> TestSupport.readMeasurements(station)[10] != 0);
    waitUntil(() -> TestSupport.readMeasurements(station)[7] != 0);
    assertThat(readMeasurements()).endsWith(1, -3, 1.5, 3e9);
  }

  @Test
  void splitsReadsAtTheLimitsOfTheProtocol() throws Exception {
    StringBuilder points = new StringBuilder("measurements:\n");
    for (int address = 0; address < 2100; address++) {
      points.append("- {name: b%d, table: discrete_input, address: %1$d}\n".formatted(address));
    }
    for (int address = 8; address < 300; address++) {
      points.append(
          "- {name: r%d, table: input_register, address: %1$d, type: uint16}\n".formatted(address));
    }
    startStation(false, points.toString());

    assertThat(ReadBlock.planBlocks(station.getSpec().measurements()))
        .extracting(ReadBlock::count)
        .containsExactly(2000, 100, 125, 125, 42);
    assertThat(readMeasurements())
        .containsExactly(
            IntStream.concat(
                    IntStream.range(0, 2100).map(address -> address % 3 == 0 ? 1 : 0),
                    IntStream.range(8, 300))
                .asDoubleStream()
                .toArray());
  }

  @Test
  void namesTheEntriesWhoseAddressesTheServerRefuses() throws Exception {
    startStation(
        false,
        """
        measurements:
          - {name: good, table: input_register, address: 9, type: uint16}
          - {name: wrong, table: input_register, address: 30010, type: uint16}
        commands: [{name: trip, when: 2, table: coil, address: 99, write: 1, feedback: good, expect: 0}]
        """);
    runTick(0);
    runTick(2);
    waitUntil(() -> station.listProblems(clock.getUnixUs()).size() == 2);

    assertThat(readMeasurements()[0]).isEqualTo(9);
    assertThat(loop.submit(() -> station.listProblems(clock.getUnixUs())).get())
        .containsExactly(
            "command trip: the station refused it: Modbus exception 2 (ILLEGAL_DATA_ADDRESS)",
            "measurement wrong: Modbus exception 2 (ILLEGAL_DATA_ADDRESS) for addresses 30010 to 30010");

    server.destroyForcibly();
    waitUntil(() -> station.listProblems(0).toString().matches(".*:\\d+: Connection refused.*"));
    assertThat(readMeasurements()[0]).isNaN();
  }

  private void startStation(boolean isLowWordFirst, String points) throws Exception {
    TestSupport.assumeInstalled("/usr/lib/python3/dist-packages/pymodbus");
    server =
        new ProcessBuilder(
                "/usr/bin/python3", "src/test/resources/modbus_server.py", "" + isLowWordFirst)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    serverOutput = server.inputReader();
    StationSpec spec =
        TestSupport.readStation(
            "protocol: modbus\nhost: 127.0.0.1\nport: %s\naddress: 7\ntimeout_ms: 30000\nlow_word_first: %s\n%s"
                .formatted(serverOutput.readLine(), isLowWordFirst, points));
    station = new Station(spec, TIMING, 1, new SplittableRandom(1));
    connector = new DeviceConnector(station, clock, loop, ModbusSession::createSession);
    loop.execute(connector::connect);
    waitUntil(station::isOnline);
  }

  private void runTick(Number... words) {
    loop.execute(
        () -> {
          station.handleSeal(++tick, SealedInput.OWN, DEADLINE_US);
          station.handleCommand(tick, TestSupport.encodeWords(words), clock.getUnixUs());
          connector.sendDueRequest();
        });
  }

  private double[] readMeasurements() throws Exception {
    return loop.submit(() -> TestSupport.readMeasurements(station)).get();
  }

  private void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!loop.submit(condition).get()) {
      Thread.sleep(10);
    }
  }
}
