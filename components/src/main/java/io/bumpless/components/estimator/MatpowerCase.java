package io.bumpless.components.estimator;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The topology of a MATPOWER case, format version 2.
 *
 * @param busIndexes the row index of each bus number
 */
record MatpowerCase(Map<Integer, Integer> busIndexes, List<Branch> branches) {
  private static final int BRANCH_COLUMN_COUNT = 11;

  /** A line or transformer between two bus indexes, in per unit. The tap is at its from end. */
  record Branch(
      int fromBus,
      int toBus,
      double resistance,
      double reactance,
      double chargingSusceptance,
      double tapRatio,
      double shiftDegrees,
      boolean isInService) {}

  static MatpowerCase parseText(String text) {
    String code = text.replaceAll("%.*", "");
    Map<Integer, Integer> busIndexes = new HashMap<>();
    for (double[] row : readMatrix(code, "bus", 1)) {
      if (busIndexes.put((int) row[0], busIndexes.size()) != null) {
        throw new IllegalArgumentException("mpc.bus lists bus " + (int) row[0] + " twice");
      }
    }
    MatpowerCase grid = new MatpowerCase(busIndexes, new ArrayList<>());
    for (double[] row : readMatrix(code, "branch", BRANCH_COLUMN_COUNT)) {
      if (row[0] == row[1] || (row[2] == 0 && row[3] == 0)) {
        throw new IllegalArgumentException(
            "row "
                + (grid.branches.size() + 1)
                + " of mpc.branch has no impedance, or equal buses");
      }
      // A ratio of 0 stands for a line.
      double tapRatio = row[8] == 0 ? 1 : row[8];
      grid.branches.add(
          new Branch(
              grid.getBusIndex((int) row[0]),
              grid.getBusIndex((int) row[1]),
              row[2],
              row[3],
              row[4],
              tapRatio,
              row[9],
              row[10] != 0));
    }
    return grid;
  }

  int getBusIndex(int busNumber) {
    Integer index = busIndexes.get(busNumber);
    if (index == null) {
      throw new IllegalArgumentException("mpc.bus has no bus " + busNumber);
    }
    return index;
  }

  private static List<double[]> readMatrix(String code, String name, int columnCount) {
    Matcher matrix = Pattern.compile("mpc\\." + name + "\\s*=\\s*\\[([^\\]]*)]").matcher(code);
    if (!matrix.find()) {
      throw new IllegalArgumentException(
          "parameter case has no mpc." + name + "; expected the text of a MATPOWER file");
    }
    List<double[]> rows = new ArrayList<>();
    for (String line : matrix.group(1).split("[;\\r\\n]", -1)) {
      if (line.isBlank()) {
        continue;
      }
      String[] cells = line.strip().split("[\\s,]+", -1);
      try {
        rows.add(
            Arrays.stream(cells, 0, columnCount)
                .mapToDouble(cell -> new BigDecimal(cell).doubleValue())
                .toArray());
      } catch (NumberFormatException | IndexOutOfBoundsException e) {
        throw new IllegalArgumentException(
            "row %d of mpc.%s does not start with %d numbers"
                .formatted(rows.size() + 1, name, columnCount),
            e);
      }
    }
    return rows;
  }
}
