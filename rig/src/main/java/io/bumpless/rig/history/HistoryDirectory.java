package io.bumpless.rig.history;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.cfg.MapperBuilder;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads and writes the history files in {@code path}. */
public record HistoryDirectory(Path path) {
  private static final String CYCLES = "cycles.csv";
  private static final String ABSENT_LINKS = "absent_links.csv";
  private static final String CHANGES = "changes.jsonl";
  private static final String FAULTS = "faults.jsonl";
  private static final String RUN = "run.json";
  private static final String VERDICT = "verdict.json";
  private static final String REPORT = "report.html";
  private static final String TIMING = "timing.md";

  /**
   * The kernel would write half a minute of rows in one burst, which delays the fsyncs of the
   * measured gateways (journal/page-cache-writeback.md).
   */
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private static final JsonMapper JSON =
      buildMapper(
          JsonMapper.builder()
              .defaultPropertyInclusion(
                  JsonInclude.Value.empty().withValueInclusion(JsonInclude.Include.NON_NULL)));
  private static final CsvMapper CSV =
      buildMapper(
          CsvMapper.builder()
              .enable(CsvParser.Feature.EMPTY_STRING_AS_NULL)
              .enable(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING));

  /** Creates the directory, and deletes an earlier history so that two runs never mix. */
  public void prepare() throws IOException {
    Files.createDirectories(path);
    for (String name :
        List.of(RUN, CYCLES, ABSENT_LINKS, CHANGES, FAULTS, VERDICT, REPORT, TIMING)) {
      Files.deleteIfExists(path.resolve(name));
    }
  }

  /** Returns true if the directory holds the history of a run that finished. */
  public boolean isComplete() {
    return Files.isRegularFile(path.resolve(RUN));
  }

  public Path getReportFile() {
    return path.resolve(REPORT);
  }

  public Path getTimingFile() {
    return path.resolve(TIMING);
  }

  public Path getTraceDirectory() {
    return path.resolve("traces");
  }

  /** Opens cycles.csv for {@link CycleRow}s in tick order. */
  public SequenceWriter writeCycles() throws IOException {
    return writeCsv(CYCLES, CycleRow.class);
  }

  public MappingIterator<CycleRow> readCycles() throws IOException {
    return readCsv(CYCLES, CycleRow.class);
  }

  public void writeHistory(History history) throws IOException {
    try (SequenceWriter writer = writeCsv(ABSENT_LINKS, AbsentLinkRow.class)) {
      writer.writeAll(history.absentLinks());
    }
    writeJsonLines(path.resolve(CHANGES), history.changes());
    writeJsonLines(path.resolve(FAULTS), history.faults());
    writeJson(RUN, history.run());
  }

  public History readHistory() throws IOException {
    try (MappingIterator<AbsentLinkRow> links = readCsv(ABSENT_LINKS, AbsentLinkRow.class)) {
      return new History(
          JSON.readValue(path.resolve(RUN).toFile(), RunRecord.class),
          readJsonLines(CHANGES, ChangeRecord.class),
          readJsonLines(FAULTS, FaultRecord.class),
          links.readAll());
    }
  }

  public void writeVerdict(Record verdict) throws IOException {
    writeJson(VERDICT, verdict);
  }

  public <T extends Record> T readVerdict(Class<T> type) throws IOException {
    return JSON.readValue(path.resolve(VERDICT).toFile(), type);
  }

  private SequenceWriter writeCsv(String name, Class<?> type) throws IOException {
    OutputStream file =
        Files.newOutputStream(path.resolve(name), CREATE, TRUNCATE_EXISTING, WRITE, DSYNC);
    return CSV.writerFor(type)
        .with(CSV.schemaFor(type).withHeader())
        .writeValues(new BufferedOutputStream(file, SYNC_INTERVAL_BYTES));
  }

  private <T> MappingIterator<T> readCsv(String name, Class<T> type) throws IOException {
    return CSV.readerFor(type).with(CSV.schemaWithHeader()).readValues(path.resolve(name).toFile());
  }

  private void writeJson(String name, Record value) throws IOException {
    Files.writeString(
        path.resolve(name), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }

  /** Reads JSON lines that were written outside this run, so it requires every key. */
  static <T> List<T> readCompleteRecords(Path file, Class<T> type) throws IOException {
    try (MappingIterator<T> values =
        JSON.readerFor(type)
            .with(
                DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
                DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .readValues(file.toFile())) {
      return values.readAll();
    } catch (JacksonException e) {
      throw new JsonMappingException(null, file + ": " + e.getOriginalMessage(), e);
    }
  }

  /** Writes one JSON line per value, with the key names of the history files. */
  public static void writeJsonLines(Path file, List<?> values, OpenOption... options)
      throws IOException {
    List<String> lines = new ArrayList<>();
    for (Object value : values) {
      lines.add(JSON.writeValueAsString(value));
    }
    Files.write(file, lines, options);
  }

  private <T> List<T> readJsonLines(String name, Class<T> type) throws IOException {
    try (MappingIterator<T> values = JSON.readerFor(type).readValues(path.resolve(name).toFile())) {
      return values.readAll();
    }
  }

  private static <M extends ObjectMapper, B extends MapperBuilder<M, B>> M buildMapper(B builder) {
    return builder
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
        .build();
  }
}
