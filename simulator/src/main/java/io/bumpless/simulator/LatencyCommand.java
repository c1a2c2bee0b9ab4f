package io.bumpless.simulator;

import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.Topology;
import io.bumpless.model.file.NetworkFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of a {@link LatencyRun}. */
@Command(
    name = "scripts/simulate --latency",
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs a network's graph, with probes as components, on three simulated sites.")
final class LatencyCommand implements Runnable {
  private static final Duration OUTAGE_DELAY = Duration.ofSeconds(2);

  @Parameters(paramLabel = "NETWORK", description = "A network file.")
  private Path networkFile;

  @Option(names = "--gateways", description = "The count of gateways.")
  private int gatewayCount = 9;

  @Option(names = "--workers", description = "The count of workers.")
  private int workerCount = 60;

  @Option(
      names = "--link-delays-us",
      arity = "3",
      description = "The one-way delays between the sites 0 and 1, 0 and 2, and 1 and 2.")
  private long[] linkDelaysUs = {5_000, 7_000, 10_000};

  @Option(names = "--stall-scale", description = "At 1, the median node stalls 12%% of the time.")
  private double stallScale = 1;

  @Option(names = "--stalled-roles", split = ",", description = "The roles whose nodes stall.")
  private List<NodeRole> stalledRoles = List.of(NodeRole.GATEWAY, NodeRole.WORKER);

  @Option(names = "--packet-loss", description = "The probability that a packet is lost.")
  private double packetLossProbability;

  @Option(names = "--site-outage-seconds", description = "Cuts site 0 off, from second 2 on.")
  private long siteOutageSeconds;

  @Option(names = "--site-substations", description = "Cuts every third substation off with it.")
  private boolean hasSiteSubstations;

  @Option(names = "--step-time-factor", description = "A step's time as a share of wcet_us.")
  private double stepTimeFactor = 0.4;

  @Option(names = "--message-cpu-us", description = "The time to send or receive a message.")
  private long messageCpuUs = 20;

  @Option(names = "--no-relocation", description = "Keeps replicas on slow workers.")
  private boolean isRelocationDisabled;

  @Option(names = "--warm-up-seconds", description = "The time with stalls before the measurement.")
  private long warmUpSeconds;

  @Option(names = "--seconds", description = "The measured virtual time.")
  private long durationSeconds = 30;

  @Option(names = "--seeds", split = ",", description = "One run is made for each seed.")
  private long[] seeds = {1};

  @Override
  public void run() {
    Network declared = NetworkFile.read(networkFile).network();
    Network network =
        new Network(
            declared.timing(),
            declared.substations(),
            declared.components().stream().map(LatencyCommand::replaceWithProbe).toList());
    Topology topology =
        new Topology(
            SimulatedCluster.createTopology(gatewayCount, workerCount, 3, 0).nodes(),
            List.of(
                new Topology.Link("zone-0", "zone-1", linkDelaysUs[0]),
                new Topology.Link("zone-0", "zone-2", linkDelaysUs[1]),
                new Topology.Link("zone-1", "zone-2", linkDelaysUs[2])));
    LatencyRun.CpuCosts costs = new LatencyRun.CpuCosts(stepTimeFactor, 1000 * messageCpuUs);
    List<String> siteSubstations =
        IntStream.range(0, hasSiteSubstations ? network.substations().size() : 0)
            .filter(index -> index % 3 == 0)
            .mapToObj(index -> network.substations().get(index).name())
            .toList();
    for (long seed : seeds) {
      LatencyRun run = new LatencyRun(seed, topology, network, costs, siteSubstations);
      if (isRelocationDisabled) {
        run.disableRelocation();
      }
      if (siteOutageSeconds > 0) {
        run.scheduleZoneOutage(
            "zone-0",
            OUTAGE_DELAY.plusSeconds(warmUpSeconds),
            Duration.ofSeconds(siteOutageSeconds));
      }
      LatencyRun.Result result =
          run.measureCycles(
              new Disturbance(stallScale, packetLossProbability, Set.copyOf(stalledRoles)),
              Duration.ofSeconds(warmUpSeconds),
              Duration.ofSeconds(durationSeconds));
      System.out.print("seed " + seed + ": " + result.formatReport());
    }
  }

  /** Keeps the wiring and the declared time, but no code, state or pinned nodes. */
  private static ComponentSpec replaceWithProbe(ComponentSpec spec) {
    ComponentDefinition declared = spec.definition();
    return new ComponentSpec(
        new ComponentDefinition(
            declared.name(),
            "probe",
            null,
            declared.version(),
            declared.inputs(),
            declared.delayedInputs(),
            declared.wcetUs(),
            new TreeMap<>(),
            declared.onFailedInput(),
            declared.stepWhenAbsent()),
        spec.replicas(),
        List.of());
  }
}
