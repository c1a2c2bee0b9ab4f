package io.bumpless.benchmarks.roofline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RooflineTest {
  @Test
  void measuresEveryLimitAndDeletesItsFiles(@TempDir Path directory) throws IOException {
    Roofline roofline = Roofline.measureMachine(directory, 2, 10);

    assertThat(roofline.getFloor().p50Ms()).isGreaterThan(roofline.hops().p50Ms());
    assertThat(roofline.formatTables())
        .contains("12 loopback TCP hops", "2 MiB of state")
        .doesNotContain("NaN", "Infinity");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void transferDeliversEveryByte() throws IOException {
    byte[] source = new byte[3 << 20];
    byte[] target = new byte[source.length];
    new Random(1).nextBytes(source);

    NetworkRoofline.measureTransfer(MemorySegment.ofArray(source), MemorySegment.ofArray(target));

    assertThat(Arrays.mismatch(source, target)).isEqualTo(-1);
  }
}
