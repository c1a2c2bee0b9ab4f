package io.bumpless.testkit.grid;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.testkit.ComponentHarness;
import io.bumpless.testkit.Payloads;
import io.bumpless.testkit.TestDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Checks the grid components on PGLib-OPF cases and on recordings of the LBNL PMU event library.
 */
@EnabledIfSystemProperty(
    named = PublicDataTest.DIRECTORY_PROPERTY,
    matches = ".+",
    disabledReason = "the data sets are not part of this repository")
class PublicDataTest {
  static final String DIRECTORY_PROPERTY = "bumpless.dataDirectory";

  @Test
  void recoversKnownStateOfEachCase() throws IOException {
    for (Path file : findFiles(".m")) {
      EstimatorTest.assertRecoversState(new TestGrid(Files.readString(file)));
    }
  }

  @Test
  void picksUpOnExactlyTheRowsFlaggedAsSag() throws IOException {
    for (Path file : findFiles("_raw_data.csv")) {
      double baseVolts = file.getFileName().toString().startsWith("B90") ? 480 / Math.sqrt(3) : 120;
      List<String> lines = Files.readAllLines(file);
      int sagColumn = List.of(lines.getFirst().split(",", -1)).indexOf("Voltage-Sag [-]");
      try (ComponentHarness aggregator =
              new ComponentHarness(
                  TestDefinition.ofBuiltIn("phasor-aggregator")
                      .setParameter("columns", List.of(6, 8, 10))
                      .setParameter("bases", Collections.nCopies(3, baseVolts)));
          ComponentHarness relay =
              new ComponentHarness(
                  TestDefinition.ofBuiltIn("under-voltage")
                      .setParameter("phasors", List.of(0, 1, 2))
                      .setParameter("delay_ticks", 1000))) {
        for (String line : lines.subList(1, lines.size())) {
          String[] cells = line.split(",", -1);
          byte[] payload =
              Payloads.encodeDoubles(
                  Arrays.stream(cells, 1, sagColumn).mapToDouble(Double::parseDouble).toArray());

          assertThat(Payloads.decodeLongs(relay.step(aggregator.step(payload))))
              .as("%s at %s", file, cells[0])
              .containsExactly(cells[sagColumn].equals("True") ? 1 : 0);
        }
      }
    }
  }

  private static List<Path> findFiles(String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(Path.of(System.getProperty(DIRECTORY_PROPERTY)))) {
      List<Path> files = paths.filter(path -> path.toString().endsWith(suffix)).toList();
      assertThat(files).isNotEmpty();
      return files;
    }
  }
}
