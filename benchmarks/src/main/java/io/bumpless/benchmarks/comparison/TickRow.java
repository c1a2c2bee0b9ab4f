package io.bumpless.benchmarks.comparison;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of a latency-per-tick CSV file.
 *
 * @param timeS the start of the tick, after the warm-up
 * @param maxLatencyMs of the tick's delivered commands; null if there is none
 * @param change the id of the change whose window contains the tick
 */
@JsonPropertyOrder({"time_s", "max_latency_ms", "missed_count", "change"})
public record TickRow(
    double timeS, @Nullable Double maxLatencyMs, long missedCount, @Nullable String change) {
  private static final CsvMapper CSV =
      CsvMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(CsvParser.Feature.EMPTY_STRING_AS_NULL)
          .build();

  public static void writeCsv(Path file, List<TickRow> rows) throws IOException {
    CSV.writer(CSV.schemaFor(TickRow.class).withHeader()).writeValue(file.toFile(), rows);
  }

  public static List<TickRow> readCsv(Path file) throws IOException {
    try (MappingIterator<TickRow> rows =
        CSV.readerFor(TickRow.class).with(CSV.schemaWithHeader()).readValues(file.toFile())) {
      return rows.readAll();
    }
  }
}
