package io.bumpless.benchmarks.allocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AllocationCounterTest {
  private static final int ARRAY_BYTES = 8 << 20;

  /** Answers each byte of standard input, after allocating one array. */
  static final class AllocatingProcess {
    static byte[] array;

    public static void main(String[] arguments) throws IOException {
      while (System.in.read() >= 0) {
        array = new byte[ARRAY_BYTES];
        System.out.println();
      }
    }
  }

  @Test
  void countsTheNamedThreadOfAnotherProcess() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.rmi.server.hostname=127.0.0.1",
                "--class-path=" + System.getProperty("java.class.path"),
                AllocatingProcess.class.getName())
            .start();
    try {
      requestAllocation(process);
      try (AllocationCounter counter = new AllocationCounter(process.pid(), "main")) {
        long startBytes = counter.readAllocatedBytes();
        requestAllocation(process);

        assertThat(counter.readAllocatedBytes() - startBytes)
            .isBetween((long) ARRAY_BYTES, 2L * ARRAY_BYTES);
      }
      assertThatThrownBy(() -> new AllocationCounter(process.pid(), "cycle-loop"))
          .hasMessageContaining("no thread named cycle-loop");
    } finally {
      process.destroy();
    }
  }

  private static void requestAllocation(Process process) throws IOException {
    process.getOutputStream().write(0);
    process.getOutputStream().flush();
    assertThat(process.inputReader().readLine()).isEmpty();
  }
}
