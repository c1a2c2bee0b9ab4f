package io.bumpless.engine.loader;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.ComponentType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Builds JARs from test classes, and definitions of their types. */
final class TestJars {
  static final String SERVICE_PATH = "META-INF/services/" + ComponentType.class.getName();

  private TestJars() {}

  static byte[] createJar(Class<?>... types) throws IOException {
    return createZip(createEntries(types));
  }

  /** Loads {@code type} with every class of the test class path, in a new class loader. */
  static Instance loadInstance(Class<?> type, String typeName, String version) {
    Map<String, byte[]> entries = createEntries(type);
    CodeArchive archive =
        path ->
            entries.containsKey(path)
                ? entries.get(path)
                : CodeArchive.openClassPath().readEntry(path);
    return new Instance(
        new ComponentCode(archive, "the test types"), defineComponent(typeName, version));
  }

  static ComponentDefinition defineComponent(String typeName, String version) {
    return new ComponentDefinition(
        "component",
        typeName,
        null,
        version,
        List.of(),
        List.of(),
        1000,
        new TreeMap<>(),
        ComponentDefinition.FailedInputPolicy.FAIL,
        true);
  }

  static Map<String, byte[]> createEntries(Class<?>... types) {
    Map<String, byte[]> entries = new TreeMap<>();
    StringBuilder service = new StringBuilder("# Component types\n");
    for (Class<?> type : types) {
      String path = type.getName().replace('.', '/') + ".class";
      entries.put(path, CodeArchive.openClassPath().readEntry(path));
      service.append(type.getName()).append('\n');
    }
    entries.put(SERVICE_PATH, service.toString().getBytes(StandardCharsets.UTF_8));
    return entries;
  }

  static byte[] createZip(Map<String, byte[]> entries) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        output.putNextEntry(new ZipEntry(entry.getKey()));
        output.write(entry.getValue());
      }
    }
    return bytes.toByteArray();
  }

  /** Returns the output of one step as text, or why it failed. */
  static String runTextStep(Instance instance, long tick) {
    Value output = new Value();
    try (State state = instance.createState().runToCompletion()) {
      instance.step(state, tick, new Value[0], output);
    }
    return output.kind() == ValueKind.PRESENT
        ? new String(output.copyPayload(), StandardCharsets.UTF_8)
        : instance.getLastFailure();
  }
}
