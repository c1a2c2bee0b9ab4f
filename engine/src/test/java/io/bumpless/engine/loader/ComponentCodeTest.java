package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class ComponentCodeTest {
  private static final String SERVICE_PATH = "META-INF/services/" + ComponentType.class.getName();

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
        ComponentCode.loadJar(createJar(EchoType.class, PrintingType.class, IncompleteType.class));

    assertThatThrownBy(() -> code.getType("printing"))
        .isInstanceOf(CodeRefusedException.class)
        .hasMessageContainingAll("PrintingType", "java.io.PrintStream.println");
    assertThatThrownBy(() -> code.getType("incomplete"))
        .hasMessageContaining("Fixtures.sumTo, whose class is not in the JAR");
    assertThatThrownBy(() -> code.getType("probe"))
        .hasMessageContainingAll("unknown component type \"probe\"", "echo, incomplete, printing");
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
    assertRefused(
        createZip(Map.of("zeros", new byte[CodeArchive.MAX_UNPACKED_BYTES + 1])), "unpacked bytes");
  }

  private static void assertRefused(byte[] jar, String expectedMessage) {
    assertThatThrownBy(() -> ComponentCode.loadJar(jar).getType("echo"))
        .isInstanceOf(CodeRefusedException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static byte[] createJar(Class<?>... types) throws IOException {
    Map<String, byte[]> entries = new TreeMap<>();
    StringBuilder service = new StringBuilder("# Component types\n");
    for (Class<?> type : types) {
      String path = type.getName().replace('.', '/') + ".class";
      entries.put(path, CodeArchive.openClassPath().readEntry(path));
      service.append(type.getName()).append('\n');
    }
    entries.put(SERVICE_PATH, service.toString().getBytes(StandardCharsets.UTF_8));
    return createZip(entries);
  }

  private static byte[] createZip(Map<String, byte[]> entries) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        output.putNextEntry(new ZipEntry(entry.getKey()));
        output.write(entry.getValue());
      }
    }
    return bytes.toByteArray();
  }
}
