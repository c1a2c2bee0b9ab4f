package io.bumpless.components.estimator;

import io.bumpless.components.estimator.MatpowerCase.Branch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a MATPOWER case, which is a MATLAB program. Each statement is evaluated, or cannot affect
 * the topology, or is refused with its line.
 */
final class MatpowerReader {
  private static final int BUS_TYPE_COLUMN = 1;
  private static final int BASE_KV_COLUMN = 9;
  private static final int MAX_NORMALIZED_LENGTH = 1000;
  private static final int ISOLATED_BUS_TYPE = 4;

  private static final Pattern CELL_SEPARATOR = Pattern.compile("[\\s,]+");

  /** Such an operator joins what would otherwise be counted as two cells. */
  private static final Pattern SPACED_OPERATOR = Pattern.compile("[-+*/^(]\\s|\\s[*/^)]|:");

  // These match normalized statements: see normalizeText.
  private static final String NUMBER = "(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][-+]?\\d+)?";
  private static final String IMPEDANCES =
      "mpc\\.branch\\(:,(?:\\[BR_R[ ,]BR_X]|\\[3[ ,]4]|3:4)\\)";
  private static final Pattern IMPEDANCE_CONVERSION =
      Pattern.compile(
          IMPEDANCES + "=" + IMPEDANCES + "\\.?/(?:(" + NUMBER + ")|\\(Vbase\\^2/Sbase\\))");
  private static final Pattern MATRIX = Pattern.compile("mpc\\.(bus|branch)=\\[[^\\[\\]]*+]");
  private static final String CONDITION = "\\b(?:[=~<>!]=|[^=])*+";
  private static final Pattern BLOCK_START =
      Pattern.compile("(if|for \\w+=|while|switch|try)" + CONDITION);
  private static final Pattern BLOCK_END = Pattern.compile("end(if|for|while|switch|function)?");
  private static final Pattern ASSIGNMENT =
      Pattern.compile(
          "(?!(?:if|elseif|for|while|switch|case)\\b)(mpc\\.\\w+|\\w+)([({.][^=]*)?=(.*)");
  private static final Pattern EVAL_CALL =
      Pattern.compile("\\b(?:f?eval|evalc|evalin|builtin)\\s*\\(");

  /** An apostrophe directly after an operand transposes it. */
  private static final Pattern STRING_LITERAL =
      Pattern.compile("(?<![\\w\\])}.])'[^']*+'|\"[^\"]*+\"");

  private static final Pattern TOPOLOGY_VARIABLE =
      Pattern.compile("mpc|mpc\\.bus|mpc\\.branch|BR_R|BR_X|BASE_KV");
  private static final Pattern IRRELEVANT =
      Pattern.compile(
          "define_constants|\\[[\\w, ]+]=idx_\\w+|else|otherwise|catch|(elseif|case)"
              + CONDITION
              + "|mpc\\.bus\\([^(),=]+,\\[?((PD|QD|GS|BS|VM|VA|VMAX|VMIN|[3-9])\\b[ ,:]?){1,8}]?\\)=(?!\\[]).*");

  /** The cells of a matrix row. Only those that the estimator needs have to be plain numbers. */
  private record Row(Statement source, List<String> cells) {
    double getNumber(int column) {
      try {
        double number = Double.parseDouble(column < cells.size() ? cells.get(column) : "");
        if (!Double.isFinite(number)) {
          throw new NumberFormatException();
        }
        return number;
      } catch (NumberFormatException _) {
        throw source.createError("has no number in column " + (column + 1));
      }
    }

    int getBusNumber(int column) {
      double number = getNumber(column);
      if (number != (int) number) {
        throw source.createError("has no integer in column " + (column + 1));
      }
      return (int) number;
    }
  }

  private final Map<String, List<Row>> matrices = new HashMap<>();

  /** The value of each assigned variable, or NaN if it was not evaluated. */
  private final Map<String, Double> scalars = new HashMap<>();

  private double impedanceDivisor = 1;
  private int blockDepth;

  private MatpowerReader() {}

  /**
   * Throws an {@link IllegalArgumentException} unless {@code text} is read as MATPOWER reads it.
   */
  static MatpowerCase readCase(String text) {
    if (!text.contains("mpc.bus")) {
      throw createMissingMatrixError("bus");
    }
    MatpowerReader reader = new MatpowerReader();
    List<Statement> statements = Statement.parseSource(text);
    if (!statements.isEmpty()
        && normalizeText(statements.getFirst()).matches("function( mpc|\\[mpc])=[\\w()]+")) {
      statements.removeFirst();
    }
    for (Statement statement : statements) {
      if (reader.blockDepth == 0 && statement.text().equals("return")) {
        break;
      }
      reader.evaluateStatement(statement);
    }
    return reader.buildCase();
  }

  /**
   * Keeps a space only between two words. The body of a large matrix becomes 0, which saves budget.
   */
  private static String normalizeText(Statement statement) {
    String text = statement.text();
    if (text.length() > MAX_NORMALIZED_LENGTH && text.indexOf(']') == text.length() - 1) {
      text = text.substring(0, text.lastIndexOf('[') + 1) + "0]";
    }
    return text.replaceAll("\\s+", " ").replaceAll("(?<!\\w) | (?!\\w)", "");
  }

  private void evaluateStatement(Statement statement) {
    String text = normalizeText(statement);
    // The search for a plain string saves budget.
    if (text.contains("eval")
        && EVAL_CALL.matcher(STRING_LITERAL.matcher(statement.text()).replaceAll("0")).find()) {
      throw createUnsupportedError(statement);
    }
    Matcher matrix = MATRIX.matcher(text);
    Matcher conversion = IMPEDANCE_CONVERSION.matcher(text);
    Matcher assignment = ASSIGNMENT.matcher(text);
    if (blockDepth == 0 && matrix.matches()) {
      matrices.put(matrix.group(1), readRows(statement));
      impedanceDivisor = matrix.group(1).equals("branch") ? 1 : impedanceDivisor;
    } else if (blockDepth == 0 && conversion.matches()) {
      convertImpedances(statement, conversion.group(1));
    } else if (BLOCK_START.matcher(text).matches()) {
      blockDepth++;
    } else if (BLOCK_END.matcher(text).matches()) {
      blockDepth--;
    } else if (assignment.matches() && !TOPOLOGY_VARIABLE.matcher(assignment.group(1)).matches()) {
      scalars.put(
          assignment.group(1),
          blockDepth == 0 && assignment.group(2) == null
              ? evaluateScalar(assignment.group(3))
              : Double.NaN);
    } else if (!IRRELEVANT.matcher(text).matches()) {
      throw createUnsupportedError(statement);
    }
  }

  /** Evaluates a number, or the two base values with which MATPOWER's own cases convert ohms. */
  private double evaluateScalar(String expression) {
    return switch (expression) {
      case "mpc.bus(1,BASE_KV)*1e3" -> getRows("bus").getFirst().getNumber(BASE_KV_COLUMN) * 1e3;
      case "mpc.baseMVA*1e6" -> getScalar("mpc.baseMVA") * 1e6;
      default -> expression.matches(NUMBER) ? Double.parseDouble(expression) : Double.NaN;
    };
  }

  private void convertImpedances(Statement statement, @Nullable String literalDivisor) {
    impedanceDivisor *=
        literalDivisor == null
            ? getScalar("Vbase") * getScalar("Vbase") / getScalar("Sbase")
            : Double.parseDouble(literalDivisor);
    if (!Double.isFinite(impedanceDivisor) || impedanceDivisor == 0) {
      throw createUnsupportedError(statement);
    }
  }

  private MatpowerCase buildCase() {
    Map<Integer, Integer> busIndexes = new HashMap<>();
    for (Row row : getRows("bus")) {
      if (busIndexes.put(row.getBusNumber(0), busIndexes.size()) != null) {
        throw row.source.createError("repeats bus " + row.getBusNumber(0));
      }
    }
    return new MatpowerCase(
        busIndexes, getRows("branch").stream().map(row -> readBranch(row, busIndexes)).toList());
  }

  private Branch readBranch(Row row, Map<Integer, Integer> busIndexes) {
    Integer fromBus = busIndexes.get(row.getBusNumber(0));
    Integer toBus = busIndexes.get(row.getBusNumber(1));
    if (fromBus == null || toBus == null || fromBus.equals(toBus)) {
      throw row.source.createError("does not connect two different buses of mpc.bus");
    }
    double resistance = row.getNumber(2) / impedanceDivisor;
    double reactance = row.getNumber(3) / impedanceDivisor;
    boolean isInService = row.getNumber(10) != 0 && !isIsolated(fromBus) && !isIsolated(toBus);
    if (isInService && resistance == 0 && reactance == 0) {
      throw row.source.createError("has no impedance");
    }
    // A ratio of 0 stands for a line.
    double tapRatio = row.getNumber(8) == 0 ? 1 : row.getNumber(8);
    return new Branch(
        fromBus,
        toBus,
        resistance,
        reactance,
        row.getNumber(4),
        tapRatio,
        row.getNumber(9),
        isInService);
  }

  private boolean isIsolated(int busIndex) {
    Row bus = getRows("bus").get(busIndex);
    return bus.cells.size() > BUS_TYPE_COLUMN
        && bus.getNumber(BUS_TYPE_COLUMN) == ISOLATED_BUS_TYPE;
  }

  private double getScalar(String name) {
    return scalars.getOrDefault(name, Double.NaN);
  }

  private List<Row> getRows(String name) {
    List<Row> rows = matrices.get(name);
    if (rows == null || (rows.isEmpty() && name.equals("bus"))) {
      throw createMissingMatrixError(name);
    }
    return rows;
  }

  private static List<Row> readRows(Statement matrix) {
    List<Row> rows = new ArrayList<>();
    for (Statement source : matrix.splitRows()) {
      rows.add(new Row(source, Arrays.asList(CELL_SEPARATOR.split(source.text(), 0))));
      if (SPACED_OPERATOR.matcher(source.text()).find()) {
        throw source.createError("has an expression; expected numbers");
      }
      if (rows.getLast().cells.size() != rows.getFirst().cells.size()) {
        throw source.createError(
            "has %d columns, but the first row has %d"
                .formatted(rows.getLast().cells.size(), rows.getFirst().cells.size()));
      }
    }
    return rows;
  }

  private static IllegalArgumentException createUnsupportedError(Statement statement) {
    return statement.createError(
        "may change the grid, and cannot be evaluated; write the case with MATPOWER's savecase");
  }

  private static IllegalArgumentException createMissingMatrixError(String name) {
    return new IllegalArgumentException(
        "parameter case has no mpc." + name + "; expected the text of a MATPOWER file");
  }
}
