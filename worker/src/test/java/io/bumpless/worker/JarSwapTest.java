package io.bumpless.worker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Setup;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class JarSwapTest {
  private static final int WARM_UP_SWAP_COUNT = 100;
  private static final int SWAP_COUNT = 1_000;

  /** The only class of each JAR. */
  public static final class TickType implements ComponentType {
    @Override
    public String getName() {
      return "tick";
    }

    @Override
    public Component create(Setup setup) {
      return step -> step.getOutput().allocate(Long.BYTES).setLong(0, step.getTick());
    }
  }

  private final WorkerFixture fixture = new WorkerFixture();
  private int version;

  @Test
  void releasesTheClassesAndFilesOfReplacedJars() throws Exception {
    swapJars(WARM_UP_SWAP_COUNT);
    int initialClassCount = countLiveClasses();

    swapJars(SWAP_COUNT);

    assertThat(countLiveClasses() - initialClassCount).isLessThan(SWAP_COUNT / 5);
    assertThat(fixture.simulation.getNode("a").getStorage().list("artifact-")).hasSize(2);
    assertThat(fixture.getEdge().getOutputs(ScriptedEdge.DOWNSTREAM))
        .hasSize(version)
        .noneMatch(output -> output.payloadHex().isEmpty())
        .extracting(ScriptedEdge.Output::provenance)
        .doesNotHaveDuplicates();
  }

  private void swapJars(int count) throws Exception {
    for (int index = 0; index < count; index++) {
      byte[] jar = createJar(++version);
      String sha256 = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(jar));
      fixture.getEdge().jarsBySha256.put(sha256, jar);
      fixture.prepareEpoch(
          WorkerFixture.createDefinition("upstream", "tick", sha256, version, Map.of()),
          WorkerFixture.createDefinition("downstream", "probe", null, 1, Map.of()));
      fixture.runTicks(1);
    }
  }

  private static int countLiveClasses() {
    System.gc();
    return ManagementFactory.getClassLoadingMXBean().getLoadedClassCount();
  }

  private static byte[] createJar(int version) throws IOException {
    String classFile = TickType.class.getName().replace('.', '/') + ".class";
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream jar = new ZipOutputStream(bytes);
        InputStream classBytes =
            requireNonNull(TickType.class.getResourceAsStream("/" + classFile))) {
      jar.setComment("version " + version);
      jar.putNextEntry(new ZipEntry("META-INF/services/" + ComponentType.class.getName()));
      jar.write(TickType.class.getName().getBytes(StandardCharsets.UTF_8));
      jar.putNextEntry(new ZipEntry(classFile));
      classBytes.transferTo(jar);
    }
    return bytes.toByteArray();
  }
}
