package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.engine.loader.bytecode.ReachableCode;
import io.bumpless.engine.loader.sharing.ClassSharing;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The copies of a type's classes must have the constants that lazy initialization computes. */
class InitializationOrderTest {
  /** Its static scratch space makes the loader copy the classes. */
  public static final class ConstantsType implements ComponentType {
    private static final int[] SCRATCH = new int[1];
    private static int windowSize;

    @Override
    public String getName() {
      return "constants";
    }

    @Override
    public Component create(Setup setup) {
      windowSize = 20;
      Settings.GAINS[0] = 3;
      Settings.OFFSETS_ALIAS[0] = 4;
      Settings.BUFFER[0] = 5;
      String version = setup.getVersion();
      return step -> {
        SCRATCH[0] =
            switch (version) {
              case "cycleFromLimits" -> Limits.TRIP_HZ + Bands.LOWER_HZ;
              case "cycleFromBands" -> Bands.LOWER_HZ + Limits.TRIP_HZ;
              case "holder" -> Holder.SIZE;
              case "indirectHolder" -> IndirectHolder.SIZE;
              case "registry" -> Registry.NAMES.size();
              case "plugin" -> Plugin.INDEX;
              case "writtenLiteral" -> GainHolder.VALUE;
              case "aliasedLiteral" -> OffsetHolder.VALUE;
              case "alias" -> BufferHolder.VALUE;
              case "derived" -> DerivedTable.VALUE;
              default -> Squares.VALUES[2];
            };
        byte[] text = Integer.toString(SCRATCH[0]).getBytes(StandardCharsets.UTF_8);
        step.getOutput().allocate(text.length).setBytes(0, text, 0, text.length);
      };
    }
  }

  static final class Limits {
    static final int NOMINAL_HZ = Integer.parseInt("50");
    static final int TRIP_HZ = Bands.LOWER_HZ - 1;
  }

  static final class Bands {
    static final int LOWER_HZ = Limits.NOMINAL_HZ - 1;
  }

  static final class Holder {
    static final int SIZE = callSupplier(() -> ConstantsType.windowSize);

    private static int callSupplier(IntSupplier supplier) {
      return supplier.getAsInt();
    }
  }

  static final class IndirectHolder {
    static final int SIZE = Holder.SIZE + 1;
  }

  static final class Registry {
    static final List<String> NAMES = new ArrayList<>();
  }

  static final class Plugin {
    static final int INDEX = Registry.NAMES.size();

    static {
      Registry.NAMES.add("plugin");
    }
  }

  static final class Squares {
    static final int[] VALUES = {0, 1, Integer.parseInt("4")};
  }

  static final class Settings {
    static final int[] COEFFICIENTS = {2, 3};
    static final int[] GAINS = {1};
    static final int[] OFFSETS = {1};
    static final int[] OFFSETS_ALIAS = OFFSETS;
    static final int[] BUFFER = new int[1];
    static final int[] BUFFER_ALIAS = BUFFER;
  }

  static final class GainHolder {
    static final int VALUE = Settings.GAINS[0];
  }

  static final class OffsetHolder {
    static final int VALUE = Settings.OFFSETS[0];
  }

  static final class BufferHolder {
    static final int VALUE = Settings.BUFFER_ALIAS[0];
  }

  static final class Weights {
    static final int[][] ROWS = {{7}};
  }

  static final class DerivedTable {
    static final int VALUE = Settings.COEFFICIENTS[1] * Weights.ROWS[0][0];
  }

  @ParameterizedTest
  @CsvSource({
    "cycleFromLimits, 97",
    "cycleFromBands, 48",
    "holder, 20",
    "indirectHolder, 21",
    "registry, 0",
    "writtenLiteral, 3",
    "aliasedLiteral, 4",
    "alias, 5",
    "derived, 21"
  })
  void computesTheConstantsOfAPlainJvm(String version, String expectedOutput) {
    assertThat(
            TestJars.runTextStep(
                TestJars.loadInstance(ConstantsType.class, "constants", version), 0))
        .isEqualTo(expectedOutput);
  }

  @Test
  void initializesAnIndependentClassBeforeItsFirstUse() {
    ReachableCode code = TestJars.analyzeClass(ConstantsType.class);

    assertThat(
            new ClassSharing(code).findIndependentClasses(List.copyOf(code.getClasses().keySet())))
        .contains(
            getInternalName(Squares.class),
            getInternalName(Registry.class),
            getInternalName(DerivedTable.class));
  }

  /** Its {@code create} changes the order of a static map by reading it. */
  public static final class AccessOrderType implements ComponentType {
    private static final int[] SCRATCH = new int[1];

    @Override
    public String getName() {
      return "access-order";
    }

    @Override
    public Component create(Setup setup) {
      int offset = RecentKeys.VALUES.getOrDefault(1, 1);
      return step -> {
        SCRATCH[0] = OldestKey.VALUE + offset;
        step.getOutput().allocate(1).setByte(0, (byte) ('0' + SCRATCH[0]));
      };
    }
  }

  static final class RecentKeys {
    static final Map<Integer, Integer> VALUES = new LinkedHashMap<>(4, 1, true);

    static {
      VALUES.put(1, 0);
      VALUES.put(7, 0);
    }
  }

  static final class OldestKey {
    static final int VALUE = RecentKeys.VALUES.keySet().iterator().next();
  }

  @Test
  void initializesTheReaderOfAMapInAccessOrderAtItsFirstUse() {
    assertThat(
            TestJars.runTextStep(
                TestJars.loadInstance(AccessOrderType.class, "access-order", "1"), 0))
        .isEqualTo("7");
  }

  private static String getInternalName(Class<?> type) {
    return type.getName().replace('.', '/');
  }
}
