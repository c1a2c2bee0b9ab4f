package io.bumpless.node.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.Divider;
import io.bumpless.model.NodeRole;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotExceptionTest {
  @Test
  void compiledCodeOfAWorkerKeepsExceptionMessages() throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xbatch"));
    command.addAll(NodeJvm.getOptions(NodeRole.WORKER));
    command.add(Divider.class.getName());

    Process process = NodeJvm.createBuilder(command).redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
