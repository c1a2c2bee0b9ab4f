package io.bumpless.engine.memory;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrowthGuardTest {
  private static final long GROWTH_BYTES = 16 << 20;

  @TempDir private Path root;

  @Test
  void refusesALargeTableAgainAtTheSizeThatFilledTheMachine() throws IOException {
    GrowthGuard guard = new GrowthGuard(root);
    writeFile("proc/meminfo", "MemFree: 1 kB\nMemAvailable:    1000000 kB\n");
    growTable(guard, 100);

    writeFile("proc/meminfo", "MemAvailable:     150000 kB\n");

    guard.checkGrowth("small", "table", 0, 0, GROWTH_BYTES);
    assertThatThrownBy(() -> growTable(guard, 116)).isInstanceOf(OutOfMemoryError.class);
    growTable(guard, 100);
    writeFile("proc/meminfo", "MemAvailable:    1000000 kB\n");
    assertThatThrownBy(() -> growTable(guard, 116)).isInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void refusesNoOtherComponentAndNoOtherTickOnceMemoryIsFree() throws IOException {
    GrowthGuard guard = new GrowthGuard(root);
    writeFile("proc/meminfo", "MemAvailable:     150000 kB\n");
    assertThatThrownBy(() -> growTable(guard, 116)).isInstanceOf(OutOfMemoryError.class);

    writeFile("proc/meminfo", "MemAvailable:    1000000 kB\n");

    assertThatCode(
            () -> {
              guard.checkGrowth("other", "table", 116, 116 << 20, 132 << 20);
              growTable(guard, 132);
            })
        .doesNotThrowAnyException();
  }

  @Test
  void countsTheLimitOfAParentGroupWithoutItsPageCache() throws IOException {
    GrowthGuard guard = new GrowthGuard(root);
    writeFile("proc/self/cgroup", "0::/grid/worker\n");
    writeFile("sys/fs/cgroup/grid/worker/memory.max", "max\n");
    writeFile("sys/fs/cgroup/grid/memory.max", "1000000000\n");
    writeFile("sys/fs/cgroup/grid/memory.current", "990000000\n");
    writeFile("sys/fs/cgroup/grid/memory.stat", "inactive_file 400000000\nactive_file 0\n");
    growTable(guard, 100);

    writeFile("sys/fs/cgroup/grid/memory.stat", "inactive_file 2\nactive_file 1\n");

    assertThatThrownBy(() -> growTable(guard, 100)).isInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void allowsGrowthOnASystemThatReportsNoMemory() {
    assertThatCode(() -> growTable(new GrowthGuard(root), 100)).doesNotThrowAnyException();
  }

  /** The table grows by 1 MiB per tick on average. */
  private static void growTable(GrowthGuard guard, long sizeMib) {
    guard.checkGrowth("large", "table", sizeMib, sizeMib << 20, (sizeMib << 20) + GROWTH_BYTES);
  }

  private void writeFile(String name, String content) throws IOException {
    Files.createDirectories(root.resolve(name).getParent());
    Files.writeString(root.resolve(name), content);
  }
}
