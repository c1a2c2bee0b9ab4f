package io.bumpless.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateLimiterTest {
  private final RateLimiter limiter = new RateLimiter();

  @Test
  void limitsEachClientToItsBurstAndThenToItsRate() {
    assertThat(countAdmitted("first", 0)).isEqualTo(RateLimiter.BURST_REQUESTS);
    assertThat(countAdmitted("second", 0)).isEqualTo(RateLimiter.BURST_REQUESTS);
    assertThat(countAdmitted("first", 1)).isEqualTo(RateLimiter.REQUESTS_PER_SECOND);
    assertThat(countAdmitted("first", 3600)).isEqualTo(RateLimiter.BURST_REQUESTS);
  }

  private long countAdmitted(String clientName, long nowSeconds) {
    long nowNs = TimeUnit.SECONDS.toNanos(nowSeconds);
    return IntStream.range(0, 10_000).filter(_ -> limiter.tryAcquire(clientName, nowNs)).count();
  }
}
