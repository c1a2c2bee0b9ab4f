package io.bumpless.runtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.protocol.GatewayCommand;
import io.bumpless.protocol.Message;
import io.bumpless.protocol.StreamMessage;
import io.bumpless.protocol.WorkerCommand;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DiskMonitorTest {
  private long nowNs;

  @Test
  void withholdsOnlyPollsAndOnlyWhileAnOperationIsOverdue() {
    DiskMonitor monitor = new DiskMonitor(() -> nowNs);
    List<Message> polls =
        List.of(new WorkerCommand.Poll(1, true), new GatewayCommand.Poll(1, true));

    monitor.startOperation();
    nowNs = TimeUnit.SECONDS.toNanos(9);
    assertThat(polls).allMatch(monitor::admitMessage);

    nowNs = TimeUnit.SECONDS.toNanos(11);
    assertThat(polls).noneMatch(monitor::admitMessage);
    assertThat(monitor.admitMessage(new StreamMessage.Entries(new byte[1]))).isTrue();

    monitor.finishOperation();
    assertThat(polls).allMatch(monitor::admitMessage);
  }
}
