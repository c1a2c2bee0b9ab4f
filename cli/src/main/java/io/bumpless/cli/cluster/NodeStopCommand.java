package io.bumpless.cli.cluster;

import io.bumpless.cli.ClusterOptions;
import io.bumpless.cli.ExitCode;
import io.bumpless.cli.OutputOptions;
import io.bumpless.node.launch.LocalCluster;
import io.bumpless.runtime.cluster.Member;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "stop", description = "Stop nodes that run on this machine. Their data is kept.")
final class NodeStopCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE", arity = "1..*", description = "A name from the cluster file.")
  private List<String> names;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Set<String> removedNames =
        clusterOptions.openDirectory().readCluster().removedMembers().stream()
            .map(Member::name)
            .collect(Collectors.toSet());
    // Throws for an unknown name.
    clusterOptions.readMembers(
        names.stream().filter(name -> !removedNames.contains(name)).toList());
    List<String> stopped =
        new LocalCluster(clusterOptions.openDirectory().path()).stopNodes(names::contains);
    output.printResult(
        new ClusterStopCommand.Result(stopped), () -> "Stopped " + stopped.size() + " nodes.");
    return ExitCode.SUCCESS;
  }
}
