package io.bumpless.engine.loader;

import static io.bumpless.engine.loader.TestJars.SERVICE_PATH;
import static io.bumpless.engine.loader.TestJars.createJar;
import static io.bumpless.engine.loader.TestJars.createZip;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ComponentCodeTest {

  public static final class EchoType implements ComponentType {
    @Override
    public String getName() {
      return "echo";
    }

    @Override
    public Component create(Setup setup) {
      return step -> step.getOutput().allocate(Long.BYTES).setLong(0, step.getTick());
    }
  }

  public static final class PrintingType implements ComponentType {
    @Override
    public String getName() {
      return "printing";
    }

    @Override
    public Component create(Setup setup) {
      return step -> System.out.println(step.getTick());
    }
  }

  public static final class IncompleteType implements ComponentType {
    @Override
    public String getName() {
      return "incomplete";
    }

    @Override
    public Component create(Setup setup) {
      return step -> step.getOutput().allocate((int) Fixtures.sumTo(4));
    }
  }

  public static final class BrokenType implements ComponentType {
    public BrokenType() {
      throw new IllegalStateException("no licence");
    }

    @Override
    public String getName() {
      return "broken";
    }

    @Override
    public Component create(Setup setup) {
      return _ -> {};
    }
  }

  @Test
  void isolatesBuiltInTypes() {
    ComponentType probe = ComponentCode.getBuiltIn().getType("probe");

    assertThat(probe.getClass().getClassLoader()).isInstanceOf(InstrumentingClassLoader.class);
    assertThat(ComponentCode.getBuiltIn().getType("probe")).isSameAs(probe);
  }

  @Test
  void acceptsEveryBuiltInType() {
    for (ComponentType type : java.util.ServiceLoader.load(ComponentType.class)) {
      assertThat(ComponentCode.getBuiltIn().getType(type.getName()).getClass().getName())
          .isEqualTo(type.getClass().getName());
    }
  }

  @Test
  void loadsEachJarSeparately() throws IOException {
    byte[] jar = createJar(EchoType.class);

    assertThat(ComponentCode.loadJar(jar).getType("echo").getClass())
        .isNotEqualTo(EchoType.class)
        .isNotEqualTo(ComponentCode.loadJar(jar).getType("echo").getClass());
  }

  @Test
  void loadsAStreamedJarWhoseUnusedEntryIsTooLargeToRead() throws IOException {
    Map<String, byte[]> entries = TestJars.createEntries(EchoType.class);
    entries.put("a-native-library", new byte[100 << 20]);
    byte[] jar = createZip(entries);

    assertThat(
            ComponentCode.loadJar(new ByteArrayInputStream(jar), jar.length)
                .getType("echo")
                .getName())
        .isEqualTo("echo");
  }

  @Test
  void unloadsUnreachableCode() throws IOException {
    WeakReference<Class<?>> typeClass =
        new WeakReference<>(
            ComponentCode.loadJar(createJar(EchoType.class))
                .getType("echo")
                .create(null)
                .getClass());

    System.gc();

    assertThat(typeClass.get()).isNull();
  }

  @Test
  void refusesOnlyTheInvalidTypesOfAJar() throws IOException {
    ComponentCode code =
        ComponentCode.loadJar(
            createJar(BrokenType.class, EchoType.class, PrintingType.class, IncompleteType.class));

    assertThatThrownBy(() -> code.getType("printing"))
        .isInstanceOf(CodeRefusedException.class)
        .hasMessageContainingAll("PrintingType", "java.io.PrintStream.println");
    assertThatThrownBy(() -> code.getType("incomplete"))
        .hasMessageContaining("Fixtures.sumTo, whose class is not in the JAR");
    assertThatThrownBy(() -> code.getType("probe"))
        .hasMessageContainingAll("unknown component type \"probe\"", "echo, incomplete, printing");
    assertThatThrownBy(() -> code.getType("broken")).hasMessageContaining("no licence");
    assertThat(code.getType("echo").getName()).isEqualTo("echo");
  }

  @Test
  void refusesMalformedJars() throws IOException {
    byte[] service = "example.Type\r\n".getBytes(StandardCharsets.UTF_8);

    assertRefused(new byte[100], "not a JAR");
    assertRefused(Arrays.copyOf(createJar(EchoType.class), 400), "corrupt");
    assertRefused(createZip(Map.of("README", service)), SERVICE_PATH);
    assertRefused(createZip(Map.of(SERVICE_PATH, service)), "example.Type is not in");
    assertRefused(
        createZip(Map.of(SERVICE_PATH, service, "example/Type.class", service)),
        "cannot instrument class example.Type");
    byte[] zeros = new byte[16 << 20];
    assertRefused(
        createZip(
            LongStream.rangeClosed(0, JarScanner.MAX_UNPACKED_BYTES / zeros.length)
                .boxed()
                .collect(Collectors.toMap(index -> "zeros-" + index, _ -> zeros))),
        "unpacked bytes");
  }

  private static void assertRefused(byte[] jar, String expectedMessage) {
    assertThatThrownBy(() -> ComponentCode.loadJar(jar).getType("echo"))
        .isInstanceOf(CodeRefusedException.class)
        .hasMessageContaining(expectedMessage);
  }
}
