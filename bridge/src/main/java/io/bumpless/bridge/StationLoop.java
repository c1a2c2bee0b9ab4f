package io.bumpless.bridge;

import static java.util.Objects.requireNonNull;

import io.bumpless.bridge.connection.DeviceConnector;
import io.bumpless.bridge.control.Station;
import io.bumpless.bridge.iec104.Iec104Session;
import io.bumpless.bridge.modbus.ModbusSession;
import io.bumpless.bridge.points.StationSpec;
import io.bumpless.client.substation.SealedInput;
import io.bumpless.client.substation.SensorInput;
import io.bumpless.client.substation.SubstationClient;
import io.bumpless.model.Timing;
import io.bumpless.runtime.Clock;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The stations that one event loop owns, and their work at each tick. */
final class StationLoop {
  /** The time in which the stations can connect without an alarm. */
  private static final long FIRST_ALARM_DELAY_MS = 3000;

  private static final long ALARM_INTERVAL_MS = 250;

  /** A station, its connection, and the alarm that the cluster has been told. */
  private static final class Member {
    final Station station;
    final DeviceConnector connector;
    String alarm = "";

    Member(Station station, DeviceConnector connector) {
      this.station = station;
      this.connector = connector;
    }
  }

  private final EventLoop loop;
  private final Timing timing;
  private final Clock clock;
  private final CompletableFuture<Void> termination;
  private final Map<String, Member> members = new LinkedHashMap<>();
  private long lastTick;

  /** An exception on the loop completes {@code termination}. */
  StationLoop(EventLoop loop, Timing timing, Clock clock, CompletableFuture<Void> termination) {
    this.loop = loop;
    this.timing = timing;
    this.clock = clock;
    this.termination = termination;
  }

  /** Call it before {@link #start}. */
  void addStation(StationSpec spec, long bridgeId) {
    Station station = new Station(spec, timing, bridgeId, new SplittableRandom());
    DeviceConnector.SessionFactory factory =
        switch (spec.protocol()) {
          case IEC104 -> Iec104Session::createSession;
          case MODBUS -> ModbusSession::createSession;
        };
    members.put(
        spec.name(), new Member(station, new DeviceConnector(station, clock, loop, factory)));
  }

  void start(SubstationClient client, String bridgeName) {
    executeTask(
        () -> {
          members.values().forEach(member -> member.connector.connect());
          runTick(client);
        });
    var _ =
        loop.scheduleWithFixedDelay(
            guardTask(() -> updateAlarms(client, bridgeName)),
            FIRST_ALARM_DELAY_MS,
            ALARM_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  void handleSeal(String name, long tick, SealedInput input, long deadlineUs) {
    executeTask(
        () -> requireNonNull(members.get(name)).station.handleSeal(tick, input, deadlineUs));
  }

  void handleCommand(String name, long tick, byte[] payload) {
    executeTask(
        () -> {
          Member member = requireNonNull(members.get(name));
          member.station.handleCommand(tick, payload, clock.getUnixUs());
          member.connector.sendDueRequest();
        });
  }

  CompletableFuture<BridgeReport> requestReport() {
    return CompletableFuture.supplyAsync(this::createReport, loop);
  }

  /** Timers follow the monotonic clock and ticks the wall clock, so each run reads the tick. */
  private void runTick(SubstationClient client) {
    long nowUs = clock.getUnixUs();
    long tick = timing.getTickAt(nowUs);
    if (tick != lastTick) {
      lastTick = tick;
      List<SensorInput> inputs = new ArrayList<>();
      for (Member member : members.values()) {
        member.station.takeInput(tick, nowUs).ifPresent(inputs::add);
      }
      client.sendInputs(inputs);
      for (Member member : members.values()) {
        member.station.checkTimeouts(nowUs);
        member.connector.sendDueRequest();
      }
    }
    long delayUs = Math.min(timing.getStartUs(tick + 1) - clock.getUnixUs(), timing.getStartUs(1));
    var _ = loop.schedule(guardTask(() -> runTick(client)), delayUs, TimeUnit.MICROSECONDS);
  }

  private void updateAlarms(SubstationClient client, String bridgeName) {
    long nowUs = clock.getUnixUs();
    members.forEach(
        (name, member) -> {
          String alarm = summarizeProblems(member.station.listProblems(nowUs));
          if (!alarm.equals(member.alarm)) {
            member.alarm = alarm;
            client.setAlarm(name, alarm.isEmpty() ? "" : bridgeName + ": " + alarm);
          }
        });
  }

  private BridgeReport createReport() {
    long nowUs = clock.getUnixUs();
    List<Station> stations = members.values().stream().map(member -> member.station).toList();
    List<String> lines = new ArrayList<>();
    for (Station station : stations) {
      List<String> problems = new ArrayList<>(station.listProblems(nowUs));
      if (!station.isAnswered(nowUs)) {
        problems.addFirst(
            "no gateway answers for it; check that the network has this substation and rate_hz");
      }
      if (!problems.isEmpty()) {
        lines.add(station.getSpec().name() + ": " + summarizeProblems(problems));
      }
    }
    return new BridgeReport(
        stations.size(),
        (int) stations.stream().filter(Station::isOnline).count(),
        (int) stations.stream().filter(station -> station.isActive(nowUs)).count(),
        lines);
  }

  private static String summarizeProblems(List<String> problems) {
    if (problems.size() <= 1) {
      return String.join("", problems);
    }
    return problems.getFirst() + " (and " + (problems.size() - 1) + " more)";
  }

  private void executeTask(Runnable task) {
    loop.execute(guardTask(task));
  }

  /** Netty would only log an exception. A bridge that stops lets its standby take over. */
  private Runnable guardTask(Runnable task) {
    return () -> {
      try {
        if (!termination.isDone()) {
          task.run();
        }
      } catch (RuntimeException | Error e) {
        termination.completeExceptionally(e);
      }
    };
  }
}
