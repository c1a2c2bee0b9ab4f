package io.bumpless.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.protocol.http.RequestProgress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ExchangeTrackerTest {
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(400);

  @Test
  void endsAnExchangeOnlyWhileItWaitsForItsClient() throws IOException, InterruptedException {
    Pipe pipe = Pipe.open();
    CompletableFuture<Void> workStart = new CompletableFuture<>();
    CompletableFuture<Void> workEnd = new CompletableFuture<>();
    try (var tracker = new ExchangeTracker(STALL_TIMEOUT);
        Pipe.SinkChannel client = pipe.sink()) {
      client.write(ByteBuffer.allocate(3));
      var exchange =
          new FutureTask<>(
              () -> {
                ExchangeTracker.Progress progress = tracker.getCurrentProgress();
                progress.startWork("operator", "7");
                var body = progress.trackBody(Channels.newInputStream(pipe.source()));
                byte[] start = body.readNBytes(3);
                workStart.complete(null);
                workEnd.get();
                return start.length + body.readNBytes(1).length;
              });
      tracker.execute(exchange);
      workStart.join();
      Thread.sleep(STALL_TIMEOUT.multipliedBy(2));

      assertThat(tracker.findProgress("operator", "7")).contains(new RequestProgress(true, 3));
      assertThat(tracker.findProgress("another", "7")).isEmpty();
      workEnd.complete(null);
      assertThatThrownBy(exchange::get).hasCauseInstanceOf(ClosedByInterruptException.class);
    }
  }
}
