package io.bumpless.worker.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageDetectorTest {
  private static final long OUTAGE_NS = 3_000_000_000L;

  private final ManualLoop loop = new ManualLoop();
  private final OutageDetector detector = new OutageDetector(loop);

  @Test
  void reportsNoOutageBeforeTheFirstMessageOrInAStalledCluster() {
    loop.nowNs += OUTAGE_NS;

    assertThat(receiveMessages(100, 50)).containsOnly(false);
    assertThat(receiveMessages(10, 1_000)).containsOnly(false);
  }

  @Test
  void reportsAPartitionBeforeItEnds() {
    receiveMessages(10, 50);
    loop.nowNs += OUTAGE_NS;

    assertThat(detector.hasRecentOutage()).isTrue();
  }

  @Test
  void reportsAPauseForASecondAlthoughBufferedMessagesAreReadFirst() {
    receiveMessages(10, 50);
    loop.nowNs += OUTAGE_NS;
    detector.recordMessage();

    assertThat(receiveMessages(19, 50)).containsOnly(true);
    assertThat(receiveMessages(10, 50)).containsOnly(false);
  }

  /** Returns the detector's result just before each message. */
  private List<Boolean> receiveMessages(int messageCount, long intervalMs) {
    List<Boolean> results = new ArrayList<>();
    for (int index = 0; index < messageCount; index++) {
      loop.nowNs += intervalMs * 1_000_000;
      results.add(detector.hasRecentOutage());
      detector.recordMessage();
    }
    return results;
  }
}
