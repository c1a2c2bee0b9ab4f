package io.bumpless.benchmarks.scenario;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One editable {@code probe} component of a generated network. */
final class ProbeEntry {
  private static final long BASE_WCET_US = 5;

  final String name;
  final Map<String, Long> parameters = new TreeMap<>();
  final List<String> inputs = new ArrayList<>();
  final List<String> delayedInputs = new ArrayList<>();
  List<String> workers;
  boolean isPinned;
  int version = 1;

  /** The part of the declared step time that a step does not consume. */
  long unusedUs;

  @Nullable String artifact;

  ProbeEntry(String name, List<String> workers, boolean isPinned) {
    this.name = name;
    this.workers = workers;
    this.isPinned = isPinned;
  }

  /** Returns this component's entry in a network file. */
  Map<String, Object> toDocument() {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("name", name);
    document.put("type", "probe");
    document.put("version", String.valueOf(version));
    document.put("inputs", inputs);
    document.put("delayed_inputs", delayedInputs);
    document.put(
        "wcet_us",
        BASE_WCET_US
            + unusedUs
            + parameters.getOrDefault("writes_per_tick", 0L)
            + parameters.getOrDefault("busy_us", 0L));
    document.put("params", parameters);
    if (artifact != null) {
      document.put("artifact", artifact);
    }
    if (isPinned) {
      document.put("nodes", workers);
    }
    return document;
  }
}
