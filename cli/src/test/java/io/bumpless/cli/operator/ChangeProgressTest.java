package io.bumpless.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.cli.Text;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ChangeProgressTest {
  private final ChangeProgress progress = new ChangeProgress();

  @Test
  void reportsBytesRateAndTimeLeft() {
    assertThat(describeTransfer(0, 0)).contains("change move preparing, 0 B of 2.0 GiB");
    assertThat(describeTransfer(0, 1)).isEmpty();
    assertThat(describeTransfer(512, 2))
        .contains("change move preparing, 512.0 MiB of 2.0 GiB, 256.0 MiB/s, 6.0 s left");
  }

  @Test
  void replacesTerminalControlCharacters() {
    assertThat(Text.formatTable(List.of(List.of("a\033[2J", "first\nsecond"))))
        .isEqualTo("a?[2J  first\n");
  }

  private Optional<String> describeTransfer(long completedMib, long nowSeconds) {
    List<ChangeStatus.Transfer> transfers =
        List.of(
            new ChangeStatus.Transfer(
                "estimator", "worker-0", false, completedMib << 20, 1L << 31));
    ChangeStatus status =
        new ChangeStatus(
            "move",
            1,
            ChangeState.PREPARING,
            "",
            "",
            "",
            "",
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            transfers,
            List.of(),
            List.of(),
            "",
            "",
            0,
            List.of(),
            List.of(),
            "");
    return progress.describeStatus(status, TimeUnit.SECONDS.toNanos(nowSeconds));
  }
}
