package io.bumpless.testkit.grid;

import io.bumpless.testkit.Payloads;
import io.bumpless.testkit.TestDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.ejml.data.Complex_F64;

/**
 * A case with random known voltages, and its exact measurements. It applies circuit laws to one
 * branch at a time, and shares no parsing or admittance code with the estimator.
 */
final class TestGrid {
  final String caseText;
  final Map<Integer, Complex_F64> voltages = new LinkedHashMap<>();
  final Map<String, Complex_F64> measurements = new LinkedHashMap<>();

  /** Measures every current, and the voltage of every fourth bus. */
  TestGrid(String caseText) {
    this.caseText = caseText;
    Random random = new Random(1);
    for (double[] bus : readRows("mpc.bus = [")) {
      Complex_F64 voltage = fromPolar(random.nextDouble(0.95, 1.05), random.nextDouble(-15, 15));
      if (voltages.size() % 4 == 0) {
        measurements.put("V" + (int) bus[0], voltage);
      }
      voltages.put((int) bus[0], voltage);
    }
    int rowNumber = 0;
    for (double[] branch : readRows("mpc.branch = [")) {
      double ratio = branch[8] == 0 ? 1 : branch[8];
      Complex_F64 sending = voltages.get((int) branch[0]).divide(fromPolar(ratio, branch[9]));
      Complex_F64 receiving = voltages.get((int) branch[1]);
      Complex_F64 series = sending.minus(receiving).divide(new Complex_F64(branch[2], branch[3]));
      Complex_F64 charging = new Complex_F64(0, branch[4] / 2);
      rowNumber++;
      measurements.put(
          "F" + rowNumber,
          series.plus(charging.times(sending)).divide(fromPolar(ratio, -branch[9])));
      measurements.put("T" + rowNumber, charging.times(receiving).minus(series));
    }
  }

  /** Returns a meshed grid with gaps in its bus numbers and with phase-shifting transformers. */
  static TestGrid generateGrid(int busCount) {
    Random random = new Random(busCount);
    StringBuilder text = new StringBuilder("% mpc.bus = [ 0 ];\r\nmpc.bus = [\r\n");
    for (int bus = 1; bus <= busCount; bus++) {
      text.append(10 * bus).append("\t1;\r\n");
    }
    text.append("];\r\nmpc.branch = [\r\n");
    for (int index = 0; index < 2 * (busCount - 1); index++) {
      int bus = 2 + index % (busCount - 1);
      text.append(
          String.format(
              Locale.ROOT,
              "%d %d %.4f %.4f 0.03 0 0 0 %s 1; %% row\r\n",
              10 * bus,
              10 * random.nextInt(Math.max(1, bus - 10), bus),
              random.nextDouble(0, 0.05),
              random.nextDouble(0.02, 0.3),
              index % 3 == 0 ? "0.97 8" : "0 0"));
    }
    return new TestGrid(text + "];\r\n");
  }

  TestDefinition createDefinition(String typeName) {
    return TestDefinition.ofBuiltIn(typeName)
        .setWcetUs(5000)
        .setParameter("case", caseText)
        .setParameter("measurements", "[\"" + String.join(" ", measurements.keySet()) + "\"]");
  }

  /** Returns a frame with {@code errors} added, in which only {@code isGood} phasors are good. */
  byte[] createFrame(Map<String, Double> errors, Predicate<String> isGood) {
    List<Double> values = new ArrayList<>(List.of(50.0, 0.0));
    measurements.forEach(
        (name, value) ->
            values.addAll(
                List.of(
                    value.real + errors.getOrDefault(name, 0.0),
                    value.imaginary,
                    isGood.test(name) ? 0.0 : 1.0)));
    return Payloads.encodeDoubles(values.stream().mapToDouble(Double::doubleValue).toArray());
  }

  double computeWorstErrorPu(byte[] estimate) {
    double[] values = Payloads.decodeDoubles(estimate);
    double worstPu = 0;
    int offset = 2;
    for (Complex_F64 voltage : voltages.values()) {
      worstPu =
          Math.max(
              worstPu,
              Math.hypot(values[offset] - voltage.real, values[offset + 1] - voltage.imaginary));
      offset += 3;
    }
    return worstPu;
  }

  private List<double[]> readRows(String heading) {
    return caseText
        .lines()
        .dropWhile(line -> !line.equals(heading))
        .skip(1)
        .takeWhile(line -> !line.equals("];"))
        .map(
            line ->
                Stream.of(line.substring(0, line.indexOf(';')).strip().split("\\s+", -1))
                    .mapToDouble(Double::parseDouble)
                    .toArray())
        .toList();
  }

  private static Complex_F64 fromPolar(double magnitude, double angleDegrees) {
    double angle = Math.toRadians(angleDegrees);
    return new Complex_F64(magnitude * Math.cos(angle), magnitude * Math.sin(angle));
  }
}
