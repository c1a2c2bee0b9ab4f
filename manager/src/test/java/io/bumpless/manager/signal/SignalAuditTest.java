package io.bumpless.manager.signal;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.api.SignalStatus;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SignalAuditTest {
  private final SignalAudit audit = new SignalAudit(List.of());

  @Test
  void dropsOnlyOldRecordsOfTheSignalThatHasTheMost() {
    addRecord("reset", "reset-0", 0);
    int count = 0;
    while (!audit.isFull(0)) {
      addRecord("flows", "flows-" + count++, 0);
    }
    assertThat(audit.listStatuses()).hasSize(count + 1);

    long laterUs = SignalAudit.MIN_RETENTION_US + 1;
    for (int index = 0; index < count / 2; index++) {
      assertThat(audit.isFull(laterUs)).isFalse();
      addRecord("flows", "later-" + index, laterUs);
    }

    assertThat(audit.findStatus("reset-0")).isNotNull();
    assertThat(audit.findStatus("flows-0")).isNull();
    assertThat(audit.listStatuses()).hasSizeLessThanOrEqualTo(count + 1);
  }

  private void addRecord(String signal, String id, long unixUs) {
    var submission =
        new SignalStatus.Submission(id, signal, "1", "", "user", "x".repeat(1000), unixUs);
    audit.putStatus(
        new SignalStatus(
            submission, SignalStatus.State.NOT_APPLIED, 1, new TreeMap<>(), List.of()));
    audit.dropExcess(unixUs);
  }
}
