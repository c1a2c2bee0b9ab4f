package io.bumpless.worker.code;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.engine.loader.support.Meter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  /** Allocates 120 MiB as instrumented code does, within its budget and beyond the heap. */
  public static final class Allocator {
    private static final int SIZE_BYTES = 120 << 20;

    private Allocator() {}

    public static void main(String[] arguments) {
      System.out.println(
          Outcome.capture(
              () -> ExecutionBudget.callWithOwnBudget(10_000, Allocator::allocateArray)));
    }

    private static byte[] allocateArray() {
      Meter.chargeAllocation(SIZE_BYTES);
      return new byte[SIZE_BYTES];
    }
  }

  @Test
  void allocationBeyondTheHeapFailsOnlyTheCall() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx100m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Allocator.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .contains("Failure", "cannot allocate sizeBytes=");
    assertThat(process.waitFor()).isZero();
  }
}
