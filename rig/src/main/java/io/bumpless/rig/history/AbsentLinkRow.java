package io.bumpless.rig.history;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A row of absent_links.csv: a delayed input that {@code consumer} received as absent. */
@JsonPropertyOrder({"tick", "producer", "consumer"})
public record AbsentLinkRow(long tick, String producer, String consumer) {
  /** Returns the distinct rows of several clients, which may share input groups, in tick order. */
  public static List<AbsentLinkRow> mergeRows(Stream<AbsentLinkRow> rows) {
    return rows.distinct().sorted(Comparator.comparingLong(AbsentLinkRow::tick)).toList();
  }
}
