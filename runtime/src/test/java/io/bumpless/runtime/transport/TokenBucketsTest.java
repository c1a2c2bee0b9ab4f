package io.bumpless.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenBucketsTest {
  private static final long REQUEST_COST_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private final TokenBuckets<String> buckets = new TokenBuckets<>(TimeUnit.SECONDS.toNanos(2));

  @Test
  void limitsEachClientToItsBurstAndThenToItsRate() {
    assertThat(countAdmitted("first", 0)).isEqualTo(400);
    assertThat(countAdmitted("second", 0)).isEqualTo(400);
    assertThat(countAdmitted("first", 1)).isEqualTo(200);
    assertThat(countAdmitted("first", 3600)).isEqualTo(400);
  }

  private long countAdmitted(String client, long nowSeconds) {
    long nowNs = TimeUnit.SECONDS.toNanos(nowSeconds);
    return IntStream.range(0, 10_000)
        .filter(_ -> buckets.tryCharge(client, REQUEST_COST_NS, nowNs))
        .count();
  }
}
