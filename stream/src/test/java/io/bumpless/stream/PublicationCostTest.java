package io.bumpless.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.Value;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.StreamRoute;
import io.bumpless.runtime.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the calls of frame sources that one tick costs, if each subscription spans all groups. */
class PublicationCostTest {
  private static final int STREAMS_PER_GROUP = 5;

  private long callCount;

  @Test
  void costOfATickGrowsLinearlyWithTheGroups() {
    assertThat(countCallsPerTick(100, 1)).isLessThanOrEqualTo(11 * countCallsPerTick(10, 1));
  }

  @Test
  void costOfATickDoesNotGrowWithTheFinishedEpochs() {
    assertThat(countCallsPerTick(10, 50)).isEqualTo(countCallsPerTick(10, 1));
  }

  private long countCallsPerTick(int groupCount, int finishedEpochCount) {
    List<Integer> streamIds = IntStream.range(0, groupCount * STREAMS_PER_GROUP).boxed().toList();
    StreamRoute route = StreamRoute.createUnvoted(List.of("gateway"), streamIds);
    List<Group> groups = new ArrayList<>();
    List<Subscription> subscriptions = new ArrayList<>();
    Simulation simulation = new Simulation(1);
    Consumer<StreamHub> publishAndSubscribe =
        hub -> {
          for (int index = 0; index < groupCount; index++) {
            groups.add(new Group(hub, index, finishedEpochCount));
          }
          for (long epoch : List.of(finishedEpochCount, finishedEpochCount + 1)) {
            // The second subscription belongs to a prepared revision, which waits for its epoch.
            Subscription.Start start =
                new Subscription.Start(StreamMessage.NEWEST_TICK, epoch, false);
            subscriptions.add(hub.subscribe(route, start, () -> {}));
          }
        };
    simulation
        .addNode("gateway", env -> new ScriptedHub(new StreamHub(env, null), publishAndSubscribe))
        .start();
    for (int index = 0; index < 3; index++) {
      simulation.runFor(Duration.ofMillis(1));
      callCount = 0;
      simulation.getNode("gateway").execute(() -> groups.forEach(Group::publishTick));
    }
    simulation.runFor(Duration.ofMillis(1));

    assertThat(subscriptions)
        .extracting(Subscription::getEndTick)
        .containsExactly(finishedEpochCount + 3L, 0L);
    return callCount;
  }

  /** Each finished epoch has the one tick of its number. */
  private final class Group {
    private final FrameLog liveLog = new FrameLog();
    private final Publication livePublication;
    private final long liveEpoch;

    Group(StreamHub hub, int index, int finishedEpochCount) {
      int[] streamIds =
          IntStream.range(index * STREAMS_PER_GROUP, (index + 1) * STREAMS_PER_GROUP).toArray();
      for (int epoch = 0; epoch < finishedEpochCount; epoch++) {
        FrameLog log = new FrameLog();
        log.restartAt(epoch);
        appendFrame(log, epoch);
        hub.publish(streamIds, new CountingSource(log)).finish();
      }
      liveEpoch = finishedEpochCount;
      liveLog.restartAt(liveEpoch);
      livePublication = hub.publish(streamIds, new CountingSource(liveLog));
    }

    void publishTick() {
      appendFrame(liveLog, liveEpoch);
      livePublication.sendFrames();
    }

    private static void appendFrame(FrameLog log, long epoch) {
      FrameBuilder builder = new FrameBuilder();
      builder.startFrame(log.getEndTick(), log.getEndTick() + 1, epoch, STREAMS_PER_GROUP);
      for (int slot = 0; slot < STREAMS_PER_GROUP; slot++) {
        builder.addValue(new Value(), 0, 0);
      }
      log.appendFrame(builder.getFrame());
    }
  }

  private final class CountingSource implements FrameSource {
    private final FrameLog log;

    CountingSource(FrameLog log) {
      this.log = log;
    }

    @Override
    public long getFirstTick() {
      callCount++;
      return log.getFirstTick();
    }

    @Override
    public long getEndTick() {
      callCount++;
      return log.getEndTick();
    }

    @Override
    public boolean readFrame(long tick, Frame target) {
      callCount++;
      return log.readFrame(tick, target);
    }
  }

  private record ScriptedHub(StreamHub hub, Consumer<StreamHub> onStart) implements HubRole {
    @Override
    public void start() {
      onStart.accept(hub);
    }
  }
}
