package io.bumpless.rig.timing;

import static io.bumpless.runtime.trace.EventKind.ASSIGNMENT_APPLIED;
import static io.bumpless.runtime.trace.EventKind.ASSIGNMENT_RECEIVED;
import static io.bumpless.runtime.trace.EventKind.COMMAND_SENT;
import static io.bumpless.runtime.trace.EventKind.FRAGMENT_FINISHED;
import static io.bumpless.runtime.trace.EventKind.FRAGMENT_READY;
import static io.bumpless.runtime.trace.EventKind.FRAGMENT_STARTED;
import static io.bumpless.runtime.trace.EventKind.FRAME_ACCEPTED;
import static io.bumpless.runtime.trace.EventKind.FRAME_SENT;
import static io.bumpless.runtime.trace.EventKind.INPUT_RECEIVED;
import static io.bumpless.runtime.trace.EventKind.PREPARATION_REPORTED;
import static io.bumpless.runtime.trace.EventKind.PROPOSED;
import static io.bumpless.runtime.trace.EventKind.SEALED;
import static io.bumpless.runtime.trace.EventKind.VOTE_COUNTED;
import static io.bumpless.runtime.trace.EventKind.VOTE_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Timing;
import io.bumpless.protocol.trace.UsageCounters;
import io.bumpless.rig.history.HistoryDirectory;
import io.bumpless.rig.verify.SampleRun;
import io.bumpless.runtime.trace.EventKind;
import io.bumpless.runtime.trace.TraceBlockBuilder;
import io.bumpless.runtime.trace.TraceFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each tick passes gateway 0, worker 0 and worker 1, which takes 30 ms to wake. */
class TimingReportTest {
  private static final Timing TIMING = SampleRun.SCENARIO.getTiming();
  private static final String GATEWAY = "gateway-0";

  @TempDir Path directory;
  private final Map<String, TraceBlockBuilder> buildersByNode = new HashMap<>();
  private long tick;

  @Test
  void showsEachPhaseAndWhomTheCyclesWaitedFor() throws IOException {
    HistoryDirectory history = SampleRun.writeHistory(directory);
    Path collected = directory.resolve("collected");
    for (tick = 1000; tick < 1040; tick++) {
      recordTick();
      writeEntries(collected);
    }
    assertThat(new TraceDirectory(history.getTraceDirectory()).importFiles(collected)).isEqualTo(3);

    String text = TimingReport.describeRun(SampleRun.SCENARIO, history, history.readHistory());

    assertThat(text.replaceAll(" +", " "))
        .contains(
            "| Sealed | 1 | 3.0 / 3.0 / 3.0 | 3.0 / 3.0 / 3.0 | gateway-0, in 100% |",
            "| Steps of stage 1 | 1 | 8.0 / 8.0 / 8.0 |",
            "| Steps of stage 2 | 1 | 42.0 / 42.0 / 42.0 |",
            "| Syncing a vote | 2.0 | 2.0 |",
            "| Steps | 8.0 | 8.0 |",
            "| Not in the traces | 0.0 | 0.0 |",
            "| Total | 43.0 | 43.0 |",
            "| The first four, which remain if nothing waits | 11.0 |",
            "| worker-1 | 100% | 34.0 | Transit beyond",
            "| Computing: cores in user mode | 0.20; 0.20 | 0.20 |",
            "| Its machine's time is stolen | 5.0%; 5.0% | 5.0% |",
            "| Socket writes per group and tick | | 7.0 |",
            "| swap | 1 | 10 / 10 / 10 | 12 / 12 / 12 | 40 / 40 / 40 | worker-0 | 100 | 200 | 300 |");
  }

  @Test
  void isEmptyWithoutAnIntactTrace() throws IOException {
    HistoryDirectory history = SampleRun.writeHistory(directory);
    Files.writeString(
        Files.createDirectories(history.getTraceDirectory()).resolve("trace-0000000000-0"),
        "not a trace");

    assertThat(TimingReport.describeRun(SampleRun.SCENARIO, history, history.readHistory()))
        .isEmpty();
  }

  private void recordTick() {
    recordEvent(GATEWAY, 1, INPUT_RECEIVED, 1, "sub");
    recordEvent(GATEWAY, 1, PROPOSED, 1, "");
    recordEvent(GATEWAY, 1, VOTE_STARTED, 1, GATEWAY);
    recordEvent(GATEWAY, 3, VOTE_COUNTED, 1, GATEWAY);
    recordEvent(GATEWAY, 3, SEALED, 1, "");
    recordEvent(GATEWAY, 3, FRAME_SENT, 100, "worker-0");
    recordFragment("worker-0", 4, 2, GATEWAY, "worker-1");
    recordFragment("worker-1", 38, 3, "worker-0", GATEWAY);
    recordEvent(GATEWAY, 43, FRAME_ACCEPTED, 102, "worker-1");
    recordEvent(GATEWAY, 43, COMMAND_SENT, 1, "sub");
    if (tick == 1016) {
      recordEvent("worker-0", 10, ASSIGNMENT_RECEIVED, 500, "");
      recordEvent("worker-0", 12, ASSIGNMENT_APPLIED, 0, "");
      recordEvent("worker-0", 20, PREPARATION_REPORTED, 1, "");
      recordEvent("worker-0", 40, PREPARATION_REPORTED, 0, "");
    }
  }

  private void recordFragment(
      String worker, int startMs, int id, String producer, String consumer) {
    recordEvent(worker, startMs, FRAME_ACCEPTED, 98 + id, producer);
    recordEvent(worker, startMs, FRAGMENT_READY, id, "");
    recordEvent(worker, startMs, FRAGMENT_STARTED, id, "");
    recordEvent(worker, startMs + 4, FRAGMENT_FINISHED, id, "");
    recordEvent(worker, startMs + 4, FRAME_SENT, 99 + id, consumer);
  }

  private void recordEvent(String node, int timeMs, EventKind kind, int id, String peer) {
    buildersByNode
        .computeIfAbsent(node, _ -> new TraceBlockBuilder())
        .visitEvent(kind, id, tick, peer, TIMING.getStartUs(tick) + 1000L * timeMs);
  }

  private void writeEntries(Path collected) throws IOException {
    var period = new TraceFile.Period(TIMING.getStartUs(tick), TIMING.getStartUs(tick + 1));
    var usage = new UsageCounters(period.toUs(), 1, 10 * tick, 0, 7 * tick, 2, 0, 0, 5 * tick, 0);
    for (String node : List.copyOf(buildersByNode.keySet())) {
      var entry =
          new TraceFile.Entry(
              period, node, usage, buildersByNode.remove(node).takeBlock(TIMING, 0));
      ByteBuffer frame = new TraceFile.Encoder().encodeFrame(entry);
      byte[] bytes = new byte[frame.remaining()];
      frame.get(bytes);
      Files.write(
          Files.createDirectories(collected.resolve("host-of-" + node))
              .resolve("trace-0000000000-0"),
          bytes,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
  }
}
