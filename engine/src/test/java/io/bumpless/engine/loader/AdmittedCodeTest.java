package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.engine.ComponentException;
import io.bumpless.engine.Instance;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Timing;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Code that an earlier release has admitted still runs, although a change could not add it. */
class AdmittedCodeTest {
  /** Its version selects the calls whose results it outputs. */
  public static final class RefusedCalls implements ComponentType {
    private static final String PROPERTY = "java.specification.version";

    @Override
    public String getName() {
      return "refused";
    }

    @Override
    public Component create(Setup setup) {
      String version = setup.getVersion();
      return step -> {
        byte[] text = computeText(version).getBytes(StandardCharsets.UTF_8);
        step.getOutput().allocate(text.length).setBytes(0, text, 0, text.length);
      };
    }

    @SuppressWarnings("SystemOut")
    private static String computeText(String version) {
      return switch (version) {
        case "defaults" ->
            Integer.getInteger(PROPERTY, 1)
                + " "
                + Long.getLong(PROPERTY, 2)
                + " "
                + Integer.getInteger(PROPERTY, Integer.valueOf(3));
        case "unset" -> {
          Function<String, Long> reader = Long::getLong;
          yield reader.apply(PROPERTY) + " " + Boolean.getBoolean(PROPERTY);
        }
        case "trace" -> {
          new IllegalStateException().printStackTrace(System.err);
          yield "printed";
        }
        case "bulk" ->
            Long.toString(
                new ConcurrentHashMap<>(Map.of(1, 1L, 2, 2L, 3, 3L, 4, 4L))
                    .reduceValuesToLong(1, value -> value, 0, Long::sum));
        case "gatherer" ->
            Stream.of(1, 2).gather(Gatherers.mapConcurrent(2, value -> -value)).toList().getLast()
                + " last";
        default -> Long.toString(StreamSupport.stream(List.of(1, 2).spliterator(), true).count());
      };
    }
  }

  @ParameterizedTest
  @CsvSource({
    "defaults, 1 2 3",
    "unset, null false",
    "trace, printed",
    "bulk, 10",
    "gatherer, -2 last",
    "stream, 2"
  })
  void runsAdmittedCodeAndStillRefusesItAsACandidate(String version, String expectedOutput)
      throws IOException {
    ComponentCode code = ComponentCode.loadJar(TestJars.createJar(RefusedCalls.class));
    ComponentDefinition definition = TestJars.defineComponent("refused", version);

    Instance admitted = new Instance(code, definition, new Timing(20, 0, 0), ClassScope.LIVE);

    assertThat(TestJars.runTextStep(admitted, 0)).isEqualTo(expectedOutput);
    assertThatThrownBy(() -> Instance.createForCurrentThread(code, definition))
        .isInstanceOf(ComponentException.class)
        .hasMessageContaining("Integer.getInteger");
  }
}
