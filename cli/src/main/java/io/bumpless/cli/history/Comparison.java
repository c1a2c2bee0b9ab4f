package io.bumpless.cli.history;

import io.bumpless.cli.Text;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts the cycles whose computed command differs from the recorded one. */
final class Comparison {
  private static final int MAX_LISTED_COUNT = 100;

  /** A command is its payload in hexadecimal, or "absent" or "failed". */
  public record Difference(String substation, long tick, String recorded, String computed) {}

  private final SortedMap<String, Long> differingCountsBySubstation = new TreeMap<>();
  private final List<Difference> firstDifferences = new ArrayList<>();
  private long cycleCount;

  public long getCycleCount() {
    return cycleCount;
  }

  public long getDifferingCount() {
    return differingCountsBySubstation.values().stream().mapToLong(Long::longValue).sum();
  }

  public SortedMap<String, Long> getDifferingCountsBySubstation() {
    return differingCountsBySubstation;
  }

  public List<Difference> getFirstDifferences() {
    return firstDifferences;
  }

  void addCycle(String substation, long tick, Value recorded, Value computed) {
    cycleCount++;
    if (!recorded.hasSameContent(computed)) {
      differingCountsBySubstation.merge(substation, 1L, Long::sum);
      if (firstDifferences.size() < MAX_LISTED_COUNT) {
        firstDifferences.add(
            new Difference(substation, tick, formatCommand(recorded), formatCommand(computed)));
      }
    }
  }

  private static String formatCommand(Value command) {
    return command.kind() == ValueKind.PRESENT
        ? HexFormat.of().formatHex(command.copyPayload())
        : Text.formatEnum(command.kind());
  }
}
