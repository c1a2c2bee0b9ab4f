package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.loader.support.ExecutionBudget;
import io.bumpless.engine.loader.support.HeapGuard;
import io.bumpless.model.SemanticsVersion;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class HeapGuardTest {
  /** Allocates 120 MiB in instrumented code, within its budget and beyond the heap. */
  public static final class Allocator {
    private Allocator() {}

    public static void main(String[] arguments) throws Exception {
      var operator =
          (LongUnaryOperator)
              TestJars.createLoader(SemanticsVersion.CURRENT, Fixtures.ArrayAllocation.class)
                  .loadClass(Fixtures.ArrayAllocation.class.getName())
                  .getConstructor()
                  .newInstance();
      try {
        HeapGuard.callGuarded(
            () -> ExecutionBudget.callWithOwnBudget(10_000, () -> operator.applyAsLong(15 << 20)));
      } catch (OutOfMemoryError e) {
        System.out.println(e.getMessage());
      }
    }
  }

  @Test
  void refusesAnAllocationBeforeTheJvmExits() throws Exception {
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
        .contains("cannot allocate sizeBytes=");
    assertThat(process.waitFor()).isZero();
  }
}
