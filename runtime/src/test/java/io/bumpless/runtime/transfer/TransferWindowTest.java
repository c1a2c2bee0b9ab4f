package io.bumpless.runtime.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

class TransferWindowTest {
  private static final long DURATION_NS = 20_000_000_000L;

  private record Chunk(int bytes, long requestedNs, long arrivalNs) {}

  private record Result(double utilization, long maxQueueingNs) {}

  @Test
  void fillsALinkWithALongRoundTrip() {
    assertThat(simulateLink(100e6, 20_000_000, 0).utilization()).isGreaterThan(0.85);
    assertThat(simulateLink(20e6, 60_000_000, 0).utilization()).isGreaterThan(0.75);
  }

  @Test
  void keepsItsRateAfterPausesOfThePeer() {
    assertThat(simulateLink(100e6, 20_000_000, 200_000_000).utilization()).isGreaterThan(0.65);
  }

  @Test
  void keepsTheQueueOfABottleneckShort() {
    assertThat(simulateLink(25e6, 1_000_000, 0).maxQueueingNs()).isLessThan(15_000_000);
    assertThat(simulateLink(25e6, 20_000_000, 0).maxQueueingNs()).isLessThan(15_000_000);
  }

  /** Transfers through one bottleneck, which pauses for {@code pauseNs} in every second. */
  private static Result simulateLink(double bytesPerSecond, long roundTripNs, long pauseNs) {
    TransferWindow window = new TransferWindow();
    Deque<Chunk> chunks = new ArrayDeque<>();
    long idleFromNs = 0;
    long deliveredBytes = 0;
    long maxQueueingNs = 0;
    for (long nowNs = 0; nowNs < DURATION_NS; ) {
      for (int bytes; (bytes = window.getChunkBytes()) > 0; ) {
        window.acquire(bytes);
        long startNs = Math.max(nowNs, idleFromNs);
        startNs += Math.max(0, pauseNs - startNs % 1_000_000_000);
        maxQueueingNs = Math.max(maxQueueingNs, startNs - nowNs);
        idleFromNs = startNs + (long) (1e9 * bytes / bytesPerSecond);
        chunks.add(new Chunk(bytes, nowNs, idleFromNs + roundTripNs));
      }
      Chunk chunk = chunks.remove();
      nowNs = chunk.arrivalNs();
      deliveredBytes += chunk.bytes();
      window.release(chunk.bytes());
      window.recordDelivery(chunk.bytes(), chunk.requestedNs(), nowNs);
    }
    return new Result(1e9 * deliveredBytes / DURATION_NS / bytesPerSecond, maxQueueingNs);
  }
}
