package io.bumpless.simulator;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.loader.ComponentCode;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Sha256;
import io.bumpless.sdk.ComponentType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** The JAR of {@link DefectiveType}. */
final class DefectiveArtifact {
  private static final byte[] JAR = createJar(DefectiveType.class);
  private static final String SHA256 = Sha256.computeHex(JAR);
  private static final ComponentCode CODE = ComponentCode.loadJar(JAR);

  private DefectiveArtifact() {}

  static void uploadJar(Testbed testbed) {
    testbed.callLeader(service -> service.storeArtifact(SHA256, JAR));
  }

  /**
   * Returns the code of {@code definition}: this JAR if it names one, and else the built-in types.
   */
  static ComponentCode findCode(ComponentDefinition definition) {
    return definition.artifactSha256() == null ? ComponentCode.getBuiltIn() : CODE;
  }

  /** Returns the first defective tick of {@code definition}, or nothing if it has no defect. */
  static OptionalLong getDefectTick(ComponentDefinition definition) {
    Map<String, String> params = definition.params();
    return params.getOrDefault("defect", "NONE").equals("NONE")
        ? OptionalLong.empty()
        : OptionalLong.of(Long.parseLong(requireNonNull(params.get("defect_tick"))));
  }

  /** Returns a definition of this type with the name and wiring of {@code original}. */
  static ComponentDefinition createDefinition(
      ComponentDefinition original, int version, DefectiveType.Defect defect, long defectTick) {
    return createDefinition(original, version, defect, defectTick, Long.BYTES);
  }

  static ComponentDefinition createDefinition(
      ComponentDefinition original,
      int version,
      DefectiveType.Defect defect,
      long defectTick,
      int outputBytes) {
    return new ComponentDefinition(
            original.name(),
            DefectiveType.NAME,
            SHA256,
            Integer.toString(version),
            original.inputs(),
            original.delayedInputs(),
            original.wcetUs(),
            new TreeMap<>(
                Map.of(
                    "defect",
                    defect.name(),
                    "defect_tick",
                    Long.toString(defectTick),
                    "output_bytes",
                    Integer.toString(outputBytes))),
            original.onFailedInput(),
            original.stepWhenAbsent())
        .withRate(original.rate());
  }

  static byte[] createJar(Class<? extends ComponentType> type) {
    return createJar(type, 0);
  }

  /** Adds an incompressible resource of {@code paddingBytes}, unless that is 0. */
  static byte[] createJar(Class<? extends ComponentType> type, int paddingBytes) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
      addEntry(
          jar,
          "META-INF/services/" + ComponentType.class.getName(),
          type.getName().getBytes(StandardCharsets.UTF_8));
      for (Class<?> member : type.getNestMembers()) {
        String path = member.getName().replace('.', '/') + ".class";
        try (InputStream classFile = requireNonNull(member.getResourceAsStream("/" + path))) {
          addEntry(jar, path, classFile.readAllBytes());
        }
      }
      if (paddingBytes > 0) {
        byte[] padding = new byte[paddingBytes];
        new SplittableRandom(1).nextBytes(padding);
        addEntry(jar, "padding", padding);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void addEntry(ZipOutputStream jar, String path, byte[] content)
      throws IOException {
    ZipEntry entry = new ZipEntry(path);
    entry.setTime(0);
    jar.putNextEntry(entry);
    jar.write(content);
  }
}
