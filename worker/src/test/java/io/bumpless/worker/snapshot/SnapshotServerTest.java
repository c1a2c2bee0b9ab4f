package io.bumpless.worker.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerPeerMessage.ReadSnapshot;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotOffer;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.worker.scheduling.Pacer;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SnapshotServerTest {
  private final Simulation simulation = new Simulation(1);
  private int openImageCount;

  @Test
  void keepsASnapshotWhileItIsReadAndFreesItWhenTheDestinationFallsSilent() {
    simulation.addNode("source", SourceRole::new).start();

    simulation.runFor(Duration.ofSeconds(20));
    assertThat(openImageCount).isOne();

    simulation.runFor(Duration.ofSeconds(6));
    assertThat(openImageCount).isZero();
  }

  /** Receives a request every 4 s until 20 s, and none afterwards. */
  private final class SourceRole implements Role, LiveStates {
    private final Environment environment;

    SourceRole(Environment environment) {
      this.environment = environment;
    }

    @Override
    public void start() throws IOException {
      SnapshotService service =
          new SnapshotService(
              environment, this, new Pacer(environment.clock(), environment.scheduler()));
      service.start();
      for (long index = 0; index <= 5; index++) {
        long offset = index * SnapshotImage.BLOCK_BYTES;
        ReadSnapshot request =
            new ReadSnapshot(
                1, 1, ReadSnapshot.CURRENT_TICK, offset, SnapshotImage.BLOCK_BYTES, offset);
        environment
            .scheduler()
            .schedule(
                index * 4_000_000_000L,
                () -> service.getServer().handleRead("destination", request));
      }
    }

    @Override
    public void handleMessage(String sender, Message message) {}

    @Override
    public long getCutTick(int streamId) {
      return 0;
    }

    @Override
    public boolean isDisputed() {
      return false;
    }

    @Override
    public boolean finishTurn() {
      return false;
    }

    @Override
    public SnapshotOffer getOffer(int streamId) {
      return new SnapshotOffer(1, 1 << 20, true);
    }

    @Override
    public SnapshotImage openImage(int streamId) {
      openImageCount++;
      return new CountedImage();
    }

    @Override
    public void requestImage(int streamId, long futureTick) {
      throw new AssertionError("unexpected request for futureTick=" + futureTick);
    }
  }

  private final class CountedImage implements SnapshotImage {
    @Override
    public int getStreamId() {
      return 1;
    }

    @Override
    public long getTick() {
      return 1;
    }

    @Override
    public long getSizeBytes() {
      return 1 << 20;
    }

    @Override
    public Scheduler.Lane getLane() {
      return Scheduler.Lane.BULK;
    }

    @Override
    public boolean read(long offset, byte[] target, int length) {
      return true;
    }

    @Override
    public void release(long offset) {}

    @Override
    public void close() {
      openImageCount--;
    }
  }
}
