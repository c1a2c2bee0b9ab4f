package io.bumpless.rig.history;

import io.bumpless.model.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What an attached rig cannot observe: the usage of remote nodes, and faults that others caused.
 */
public record HostRecords(List<UsageSample> samples, List<FaultRecord> faults) {
  /** Reads the outputs of {@code rig monitor}, and files in the format of faults.jsonl. */
  public static HostRecords readFiles(List<Path> usageFiles, List<Path> faultFiles)
      throws IOException {
    HostRecords records = new HostRecords(new ArrayList<>(), new ArrayList<>());
    for (Path file : usageFiles) {
      records.samples.addAll(HistoryDirectory.readCompleteRecords(file, UsageSample.class));
    }
    for (Path file : faultFiles) {
      records.faults.addAll(HistoryDirectory.readCompleteRecords(file, FaultRecord.class));
    }
    return records;
  }

  /** Returns {@code history} with these records. Adding the same ones again changes nothing. */
  public History addToHistory(History history, Timing timing) {
    RunRecord run = history.run();
    long startUs = timing.getStartUs(run.measuredFromTick());
    long endUs = timing.getStartUs(run.lastTick() + 1);
    Map<String, RunRecord.NodeUsage> nodes = new TreeMap<>(run.nodes());
    samples.stream()
        .sorted(Comparator.comparingLong(UsageSample::unixUs))
        .collect(Collectors.groupingBy(UsageSample::node))
        .forEach((node, series) -> nodes.put(node, sumUsage(series, startUs, endUs)));
    return new History(
        new RunRecord(run.firstTick(), run.measuredFromTick(), run.lastTick(), nodes, run.errors()),
        history.changes(),
        Stream.concat(history.faults().stream(), faults.stream()).distinct().toList(),
        history.absentLinks());
  }

  /** Counts the CPU time between two samples if the later one is in the measured period. */
  private static RunRecord.NodeUsage sumUsage(List<UsageSample> series, long startUs, long endUs) {
    long cpuMs = 0;
    for (int index = 1; index < series.size(); index++) {
      UsageSample previous = series.get(index - 1);
      UsageSample sample = series.get(index);
      if (sample.unixUs() > startUs && sample.unixUs() <= endUs) {
        cpuMs += sample.cpuMs() - (sample.pid() == previous.pid() ? previous.cpuMs() : 0);
      }
    }
    long peakRssBytes = series.stream().mapToLong(UsageSample::peakRssBytes).max().orElseThrow();
    return new RunRecord.NodeUsage(cpuMs / 1000.0, peakRssBytes);
  }
}
