package io.bumpless.benchmarks.planning;

import io.bumpless.benchmarks.harness.ResultTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Collects the durations of named operations. */
final class TimeSamples {
  interface Operation {
    void run() throws IOException, InterruptedException;
  }

  private final Map<String, List<Long>> samplesMs = new LinkedHashMap<>();

  void measureOperation(String name, Operation operation) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    operation.run();
    addSample(name, System.nanoTime() - startNs);
  }

  void addSample(String name, long durationNs) {
    samplesMs
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(TimeUnit.NANOSECONDS.toMillis(durationNs));
  }

  ResultTable createTable() {
    ResultTable table =
        new ResultTable("operation", "first ms", "best ms", "median ms", "worst ms");
    samplesMs.forEach(
        (name, samples) -> {
          List<Long> sorted = samples.stream().sorted().toList();
          table.addRow(
              name,
              samples.getFirst(),
              sorted.getFirst(),
              sorted.get(sorted.size() / 2),
              sorted.getLast());
        });
    return table;
  }
}
