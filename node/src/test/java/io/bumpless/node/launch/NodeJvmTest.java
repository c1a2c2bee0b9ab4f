package io.bumpless.node.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.bumpless.model.NodeRole;
import io.bumpless.runtime.cluster.ClusterDirectory;
import io.bumpless.runtime.cluster.Member;
import io.bumpless.runtime.host.ThreadPriority;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class NodeJvmTest {
  @Test
  void shrinksTheHeapOnlyOfWorkersThatShareCores() {
    int coreCount = Runtime.getRuntime().availableProcessors();

    assertThat(findHeapOption(coreCount)).isEqualTo("-Xms512m");
    assertThat(findHeapOption(coreCount + 1)).isEqualTo("-Xms192m");
  }

  @Test
  void reservesTheLargerHeapOfWorkersAndGateways() {
    assertThat(NodeJvm.getOverheadBytes(NodeRole.MANAGER)).isEqualTo(256L << 20);
    assertThat(NodeJvm.getOverheadBytes(NodeRole.GATEWAY)).isEqualTo(576L << 20);
    assertThat(NodeJvm.getOverheadBytes(NodeRole.WORKER)).isEqualTo(576L << 20);
  }

  @Test
  void leavesAManagerAnOldGenerationOnASmallMachine() throws Exception {
    List<String> command = new ArrayList<>(NodeJvm.getOptions(NodeRole.MANAGER));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:MaxRAM=1g", "-XX:+PrintFlagsFinal", "-version"));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String flags = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).isZero();
    assertThat(parseFlag(flags, "MaxHeapSize") - parseFlag(flags, "MaxNewSize"))
        .isGreaterThan(128L << 20);
  }

  @Test
  void startsAManagerAtNormalPriorityWithoutRealTimePermission() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(List.of("prlimit", "--rtprio=0"));
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"));
    }
    command.addAll(
        List.of(
            java,
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            ManagerCommandPrinter.class.getName()));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output.lines()).endsWith("isRealTimePermitted=false", java);
  }

  /** Prints the program with which this process would start a manager. */
  static final class ManagerCommandPrinter {
    private ManagerCommandPrinter() {}

    static void main() {
      Member manager = new Member("manager", NodeRole.MANAGER, "zone", 0, "host", 7000, 7001, 7002);
      List<String> command =
          NodeJvm.createCommand(
              new ClusterDirectory(Path.of("cluster")), manager, List.of(manager), List.of());
      System.out.println("isRealTimePermitted=" + ThreadPriority.isRealTimePermitted());
      System.out.println(command.getFirst());
    }
  }

  private static long parseFlag(String flags, String name) {
    return Long.parseLong(
        Pattern.compile(" " + name + " += (\\d+)")
            .matcher(flags)
            .results()
            .findFirst()
            .orElseThrow()
            .group(1));
  }

  private static String findHeapOption(int workerCount) {
    Member worker = new Member("worker", NodeRole.WORKER, "zone", 1 << 20, "host", 7000, 0, 0);
    return NodeJvm.createCommand(
            new ClusterDirectory(Path.of("cluster")),
            worker,
            Collections.nCopies(workerCount, worker),
            List.of())
        .stream()
        .filter(option -> option.startsWith("-Xms"))
        .toList()
        .getLast();
  }
}
