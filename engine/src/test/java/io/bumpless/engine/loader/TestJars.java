package io.bumpless.engine.loader;

import io.bumpless.engine.Instance;
import io.bumpless.engine.State;
import io.bumpless.engine.loader.bytecode.ClassFileSource;
import io.bumpless.engine.loader.bytecode.ReachableCode;
import io.bumpless.engine.loader.instrument.InstrumentedCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.SemanticsVersion;
import io.bumpless.model.Value;
import io.bumpless.model.ValueKind;
import io.bumpless.sdk.ComponentType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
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
    return new Instance(loadCode(type), defineComponent(typeName, version));
  }

  /** Like {@link #loadInstance}, under the semantics of release 0.1.0. */
  static Instance loadInitialInstance(Class<?> type, String typeName, String version) {
    return new Instance(
        loadCode(type),
        defineComponent(typeName, version).withSemanticsVersion(SemanticsVersion.INITIAL));
  }

  static ComponentCode loadCode(Class<?> type) {
    Map<String, byte[]> entries = createEntries(type);
    return new ComponentCode(
        path ->
            entries.containsKey(path)
                ? entries.get(path)
                : ClassFileSource.openClassPath().readEntry(path));
  }

  /** Returns a loader of the test class path, which meters by the call graph of {@code roots}. */
  static ClassLoader createLoader(int semanticsVersion, Class<?>... roots) {
    return new InstrumentingClassLoader(
        new InstrumentedCode(
            ClassFileSource.openClassPath(), listInternalNames(roots), semanticsVersion));
  }

  static ReachableCode analyzeClass(Class<?> root) {
    return new ReachableCode(ClassFileSource.openClassPath(), listInternalNames(root));
  }

  private static List<String> listInternalNames(Class<?>... types) {
    return Stream.of(types).map(type -> type.getName().replace('.', '/')).toList();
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
      entries.put(path, ClassFileSource.openClassPath().readEntry(path));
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
