package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SilenceMonitorTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeSendsAReceiptOnlyAfterAnIntervalWithoutMessages(boolean isOutbound) {
    SilenceMonitor monitor = new SilenceMonitor(isOutbound);
    monitor.recordQueuedFrame();
    monitor.recordNodeMessage();
    monitor.recordReceivedData(true, false);

    assertThat(monitor.pollReceipt()).isFalse();
    assertThat(monitor.pollReceipt()).isTrue();
  }

  @Test
  void receiptOfTheAcceptingSideNeedsNoReceipt() {
    SilenceMonitor accepting = new SilenceMonitor(false);
    SilenceMonitor dialing = new SilenceMonitor(true);
    accepting.recordReceivedData(false, false);
    assertThat(accepting.pollReceipt()).isTrue();

    accepting.recordQueuedFrame();
    dialing.recordReceivedData(false, false);

    assertThat(dialing.pollReceipt()).isFalse();
    assertThat(accepting.countCheck(0)).isFalse();
  }
}
