package io.bumpless.node.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HashOrderTest {
  /** Prints in how many orders ten equal sets iterate, whose keys all have one hash code. */
  public static final class OrderCounter {
    private OrderCounter() {}

    public static void main(String[] arguments) {
      System.out.println(
          "orders=" + Stream.generate(OrderCounter::formatSet).limit(10).distinct().count());
    }

    private static String formatSet() {
      return IntStream.range(0, 40)
          .mapToObj(index -> List.of(index, -31 * index))
          .collect(Collectors.toSet())
          .toString();
    }
  }

  @Test
  void workerOrdersKeysWithEqualHashCodesInOneWay() throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(NodeJvm.getOptions(NodeRole.WORKER));
    command.add(OrderCounter.class.getName());
    Process process = NodeJvm.createBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
        .contains("orders=1");
    assertThat(process.waitFor()).isZero();
  }
}
