package io.bumpless.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.protocol.RecordedOutputs;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.stream.FrameBuilder;
import io.bumpless.stream.FrameLog;
import io.bumpless.stream.RouteIndex;
import io.bumpless.stream.StreamHub;
import io.bumpless.stream.Subscription;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two fragments of one worker read a stream at different ticks. */
class OutputRecorderTest {
  private static final int STREAM_ID = 7;
  private static final long CUT_TICK = 99;
  private static final long END_TICK = 500;
  private static final long AHEAD_TICK = 490;

  private final StreamHub hub;
  private final OutputRecorder recorder;

  OutputRecorderTest() {
    Environment environment = IdleNode.startWorker(new Simulation(1));
    hub = new StreamHub(environment, null);
    hub.setRoutes(
        new RouteIndex(List.of(StreamRoute.createUnvoted(List.of("worker"), List.of(STREAM_ID)))));
    recorder = new OutputRecorder(hub, environment);
    FrameLog frames = new FrameLog();
    frames.restartAt(CUT_TICK + 1);
    FrameBuilder builder = new FrameBuilder();
    Value value = new Value();
    for (long tick = CUT_TICK + 1; tick < END_TICK; tick++) {
      value.wrap(ValueKind.PRESENT, new byte[] {(byte) tick}, 0, 1);
      builder.startFrame(tick, tick + 1, 1, 1);
      builder.addValue(value, 0, 0);
      frames.appendFrame(builder.getFrame());
    }
    hub.publish(new int[] {STREAM_ID}, frames);
  }

  @Test
  void consumerThatIsAheadKeepsTheRecordingOfALaggingOne() {
    Reader lagging = new Reader(CUT_TICK + 1);
    lagging.receiveFrames(1);

    new Reader(AHEAD_TICK).receiveFrames(Integer.MAX_VALUE);
    lagging.receiveFrames(Integer.MAX_VALUE);

    assertRecordedFrom(CUT_TICK + 1);
  }

  @Test
  void laggingConsumerThatStartsLaterCompletesTheRecording() {
    new Reader(AHEAD_TICK).receiveFrames(Integer.MAX_VALUE);

    new Reader(CUT_TICK + 1).receiveFrames(Integer.MAX_VALUE);

    assertRecordedFrom(CUT_TICK + 1);
  }

  @Test
  void recordingSkipsTheTicksThatNoConsumerWillRead() {
    Reader lagging = new Reader(CUT_TICK + 1);
    lagging.receiveFrames(1);
    lagging.writer.close();

    new Reader(AHEAD_TICK).receiveFrames(Integer.MAX_VALUE);

    assertRecordedFrom(AHEAD_TICK);
  }

  @Test
  void recordsSmallOutputsBeyondTheMemoryLimitWithoutAnObjectEach() {
    // This many streams leave each a few bytes.
    for (int streamId = 1_000; streamId < 101_000; streamId++) {
      recorder.openWriter(streamId, false);
    }
    Reader reader = new Reader(CUT_TICK + 1);
    reader.receiveFrames(200);
    long firstTick = reader.nextTick;
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    reader.receiveFrames(Integer.MAX_VALUE);

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / (END_TICK - firstTick))
        .as("bytes per output")
        .isLessThan(16);
  }

  private void assertRecordedFrom(long firstTick) {
    RecordedOutputs outputs = recorder.copyOutputs(STREAM_ID, Long.MAX_VALUE).getLast();
    assertThat(outputs.firstTick()).isEqualTo(firstTick);
    assertThat(outputs.getEndTick()).isEqualTo(END_TICK);
  }

  private final class Reader {
    final OutputRecorder.Writer writer;
    private final Subscription subscription;
    private long nextTick;

    Reader(long firstTick) {
      nextTick = firstTick;
      writer = recorder.openInputWriter(STREAM_ID, false, firstTick);
      subscription =
          hub.subscribe(STREAM_ID, new Subscription.Start(firstTick, 0, false), () -> {});
    }

    /** Records what arrives, up to {@code maxTickCount} ticks, and steps them. */
    void receiveFrames(int maxTickCount) {
      long endTick = Math.min(END_TICK, nextTick + maxTickCount);
      for (int turn = 0; turn < 1_000 && nextTick < endTick; turn++) {
        hub.flush();
        writer.recordInputs(subscription, 0, nextTick, CUT_TICK);
        nextTick = Math.min(endTick, subscription.getEndTick());
      }
    }
  }
}
