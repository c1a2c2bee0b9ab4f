package io.bumpless.engine.state;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A state format: its name and its tables. A component runs only on state of its own layout. */
public final class StateLayout {
  public static final int MAX_TABLE_COUNT = 256;
  private static final int MAX_NAME_LENGTH = 200;
  private static final Pattern TABLE_DESCRIPTION =
      Pattern.compile("\\[([^\\[]*): (up to )?(\\d+) x (\\d+) B]");

  private final String format;
  private final List<TableLayout> tables;
  private final String description;

  public StateLayout(String format, List<TableLayout> tables) {
    if (tables.size() > MAX_TABLE_COUNT) {
      throw new IllegalArgumentException(
          tables.size() + " tables are declared; the limit is " + MAX_TABLE_COUNT);
    }
    this.format = format;
    this.tables = List.copyOf(tables);
    StringBuilder text = new StringBuilder(checkName(format));
    Set<String> names = new HashSet<>();
    for (TableLayout table : tables) {
      if (!names.add(checkName(table.name()))) {
        throw new IllegalArgumentException("table " + table.name() + " is declared twice");
      }
      text.append('[').append(table.name()).append(table.isGrowable() ? ": up to " : ": ");
      text.append(table.maxRecordCount()).append(" x ").append(table.recordBytes()).append(" B]");
    }
    description = text.toString();
  }

  /** Returns the layout whose {@link #toString} is {@code description}. */
  public static StateLayout parseDescription(String description) {
    List<TableLayout> tables =
        TABLE_DESCRIPTION
            .matcher(description)
            .results()
            .map(
                table ->
                    new TableLayout(
                        table.group(1),
                        Integer.parseInt(table.group(4)),
                        Long.parseLong(table.group(3)),
                        table.group(2) != null))
            .toList();
    return new StateLayout(TABLE_DESCRIPTION.matcher(description).replaceAll(""), tables);
  }

  public String getFormat() {
    return format;
  }

  public List<TableLayout> getTables() {
    return tables;
  }

  /** Returns the index of the table {@code name}, or -1. */
  public int findTable(String name) {
    for (int i = 0; i < tables.size(); i++) {
      if (tables.get(i).name().equals(name)) {
        return i;
      }
    }
    return -1;
  }

  public long getInitialSizeBytes() {
    long sizeBytes = 0;
    for (TableLayout table : tables) {
      sizeBytes += table.getInitialRecordCount() * table.recordBytes();
    }
    return sizeBytes;
  }

  public long getMaxSizeBytes() {
    long sizeBytes = 0;
    for (TableLayout table : tables) {
      sizeBytes += table.getMaxSizeBytes();
    }
    return sizeBytes;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StateLayout layout && description.equals(layout.description);
  }

  @Override
  public int hashCode() {
    return description.hashCode();
  }

  /** Returns a text that differs between any two layouts. */
  @Override
  public String toString() {
    return description;
  }

  private static String checkName(String name) {
    if (name.length() > MAX_NAME_LENGTH || name.contains("[")) {
      throw new IllegalArgumentException(
          "table or format name \"%s\" must have at most %d characters and no '['"
              .formatted(name, MAX_NAME_LENGTH));
    }
    return name;
  }
}
