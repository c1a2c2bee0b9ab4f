package io.bumpless.node.launch;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotExceptionTest {
  /** Fails once a caught exception has no message. */
  public static final class Divider {
    private Divider() {}

    public static void main(String[] arguments) {
      for (int count = 0; count < 100_000; count++) {
        requireNonNull(describeQuotient(count, arguments.length));
      }
    }

    private static String describeQuotient(int dividend, int divisor) {
      try {
        return dividend / divisor > 0 ? "positive" : "zero";
      } catch (ArithmeticException e) {
        return e.getMessage();
      }
    }
  }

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
