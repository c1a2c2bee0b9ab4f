package io.bumpless.worker.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.Message;
import io.bumpless.protocol.WorkerPeerMessage.SnapshotOffer;
import io.bumpless.runtime.Environment;
import io.bumpless.runtime.Role;
import io.bumpless.runtime.Scheduler;
import io.bumpless.runtime.simulation.Simulation;
import io.bumpless.worker.scheduling.Pacer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SnapshotDownloaderTest {
  private static final int DOWNLOAD_COUNT = 100;

  private int failureCount;

  @Test
  void failsEveryDownloadFromASilentSourceAfterOneTimeout() {
    Simulation simulation = new Simulation(1);
    simulation.addNode("destination", DestinationRole::new).start();

    simulation.runFor(Duration.ofSeconds(4));

    assertThat(failureCount).isEqualTo(DOWNLOAD_COUNT);
  }

  private final class DestinationRole implements Role, SnapshotSink {
    private final Environment environment;
    private final SnapshotDownloader downloader;

    DestinationRole(Environment environment) {
      this.environment = environment;
      downloader =
          new SnapshotDownloader(
              environment, new Pacer(environment.clock(), environment.scheduler()));
    }

    @Override
    public void start() {
      for (int streamId = 0; streamId < DOWNLOAD_COUNT; streamId++) {
        downloader.start(
            new SnapshotFinder.Source("source", streamId, new SnapshotOffer(1, 1 << 20, true)),
            this);
      }
      environment
          .scheduler()
          .scheduleRepeating(
              200_000_000, () -> downloader.retry(environment.clock().getMonotonicNs()));
    }

    @Override
    public void handleMessage(String sender, Message message) {}

    @Override
    public boolean finishTurn() {
      downloader.flush();
      return false;
    }

    @Override
    public Scheduler.Lane getLane() {
      return Scheduler.Lane.BULK;
    }

    @Override
    public void open(long tick, long sizeBytes) {}

    @Override
    public boolean write(byte[] bytes) {
      return true;
    }

    @Override
    public void handleCompletion(long tick) {}

    @Override
    public void handleFailure() {
      failureCount++;
    }
  }
}
