package io.bumpless.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.Timing;
import io.bumpless.protocol.api.ChangeRequest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepackedArtifactsTest {
  private final Map<String, byte[]> jars = new HashMap<>();
  private final RepackedArtifacts artifacts =
      new RepackedArtifacts(
          () -> createNetwork("running"), sha256 -> new ByteArrayInputStream(jars.get(sha256)));

  @BeforeEach
  void packJars() throws IOException {
    jars.put("running", createJar(1, "A.class", "B.class"));
    jars.put("repacked", createJar(1, "META-INF/", "META-INF/MANIFEST.MF", "B.class", "A.class"));
    jars.put("edited", createJar(2, "A.class", "B.class"));
    jars.put("edited-repacked", createJar(2, "B.class", "A.class"));
    jars.put("corrupt", new byte[8]);
  }

  @ParameterizedTest
  @CsvSource({"repacked, running", "edited, edited", "corrupt, corrupt"})
  void keepsTheRunningHashOnlyForEqualContent(String submitted, String expected) {
    assertThat(artifacts.replaceHashes(createNetwork(submitted)))
        .isEqualTo(createNetwork(expected));
  }

  @Test
  void repackingIsNoEditOfTheBase() {
    ChangeRequest request =
        artifacts.replaceHashes(
            new ChangeRequest("id", createNetwork("edited-repacked"), null, false, "")
                .withBase(createNetwork("edited")));

    assertThat(request.network()).isEqualTo(request.base()).isEqualTo(createNetwork("edited"));
  }

  private static Network createNetwork(String sha256) {
    ComponentDefinition definition =
        new ComponentDefinition(
            "relay",
            "relay",
            sha256,
            "1",
            List.of(),
            List.of(),
            1,
            new TreeMap<>(),
            ComponentDefinition.FailedInputPolicy.FAIL,
            false);
    return new Network(
        new Timing(20, 1, 1), List.of(), List.of(new ComponentSpec(definition, 1, List.of())));
  }

  private static byte[] createJar(int content, String... paths) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(bytes)) {
      for (String path : paths) {
        output.putNextEntry(new ZipEntry(path));
        output.write(content);
      }
    }
    return bytes.toByteArray();
  }
}
