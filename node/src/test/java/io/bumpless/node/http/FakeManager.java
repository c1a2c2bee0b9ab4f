package io.bumpless.node.http;

import io.bumpless.model.Network;
import io.bumpless.model.NodeRole;
import io.bumpless.model.StepRate;
import io.bumpless.model.Timing;
import io.bumpless.protocol.api.ArtifactContent;
import io.bumpless.protocol.api.ArtifactUpload;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.ComponentStatus;
import io.bumpless.protocol.api.HistoryStatus;
import io.bumpless.protocol.api.LatencyStatus;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.PhaseLatency;
import io.bumpless.protocol.api.Problem;
import io.bumpless.protocol.api.Relocation;
import io.bumpless.protocol.api.SignalService;
import io.bumpless.protocol.api.StateService;
import java.io.ByteArrayInputStream;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An {@link OperatorService} that records its calls, and reports a grid of 2,420 components. */
final class FakeManager {
  static final String MARKUP = "<b id=\"injected\">markup</b>";
  static final Timing TIMING = new Timing(20, 100_000, 40_000);

  private static final long NOW_US = 1_800_000_000_000_000L;

  /** Each call, as the method name followed by the arguments. */
  final List<List<Object>> calls = new CopyOnWriteArrayList<>();

  /** Replaces the result of every call, unless it is null. */
  volatile Supplier<CompletableFuture<?>> forcedResult;

  private static final class DiscardedUpload implements ArtifactUpload {
    @Override
    public CompletableFuture<?> appendBytes(byte[] bytes) {
      return CompletableFuture.completedFuture(bytes.length);
    }

    @Override
    public CompletableFuture<?> finishUpload() {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public void discardUpload() {}
  }

  OperatorService createService() {
    return (OperatorService)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {OperatorService.class, StateService.class, SignalService.class},
            (proxy, method, arguments) -> {
              if (method.getName().endsWith("Service")) {
                return proxy;
              }
              calls.add(
                  Stream.concat(
                          Stream.of(method.getName()),
                          Stream.ofNullable(arguments).flatMap(Arrays::stream))
                      .toList());
              return forcedResult != null
                  ? forcedResult.get()
                  : CompletableFuture.completedFuture(createResult(method.getName()));
            });
  }

  private static Object createResult(String methodName) {
    return switch (methodName) {
      case "readAuditRecord" -> (Supplier<byte[]>) () -> new byte[1];
      case "startUpload" -> new DiscardedUpload();
      case "openArtifact" -> new ArtifactContent(new ByteArrayInputStream(new byte[1]), 1);
      case "readExport", "readSnapshot" -> new byte[1];
      case "getNetwork" -> new Network(TIMING, List.of(), List.of());
      case "getStatus" -> createStatus();
      case "listComponents", "listMonitoredComponents" -> createComponents();
      default -> createChange("swap", ChangeState.APPLIED, "", List.of());
    };
  }

  static ClusterStatus createStatus() {
    List<ClusterStatus.Node> nodes =
        IntStream.range(0, 6)
            .mapToObj(
                index ->
                    new ClusterStatus.Node(
                        "worker-" + index,
                        NodeRole.WORKER,
                        "zone",
                        index != 4,
                        false,
                        1210,
                        0,
                        0,
                        0,
                        0,
                        0,
                        0,
                        index == 0
                            ? new HistoryStatus(
                                TIMING.getTickAt(NOW_US) - 200, TIMING.getTickAt(NOW_US) - 100, 1)
                            : HistoryStatus.EMPTY))
            .toList();
    List<ClusterStatus.Area> areas =
        List.of(
            new ClusterStatus.Area("north", 10, ClusterStatus.Health.HEALTHY, List.of(), 9_000, 0),
            new ClusterStatus.Area(
                "south",
                10,
                ClusterStatus.Health.DEGRADED,
                List.of(Problem.Kind.STEPS_FAILING),
                9_000,
                0));
    List<ClusterStatus.Region> regions =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    new ClusterStatus.Region(
                        index == 7 ? MARKUP : "region-" + index,
                        20,
                        121,
                        index == 7 ? 1 : 0,
                        0,
                        index,
                        9_000,
                        0,
                        ClusterStatus.Health.DEGRADED,
                        index != 3,
                        index,
                        0,
                        index == 1 ? areas : List.of()))
            .toList();
    ChangeStatus.Transfer transfer =
        new ChangeStatus.Transfer("estimator", "worker-1", false, 1 << 29, 1L << 31);
    List<ChangeStatus> changes =
        List.of(
            createChange("faulty", ChangeState.ROLLED_BACK, MARKUP, List.of()),
            createChange("move", ChangeState.PREPARING, "", List.of(transfer)));
    List<Problem> problems =
        List.of(
            new Problem(
                Problem.Kind.NODE_DOWN, Problem.Severity.WARNING, "", List.of("worker-4"), 1, ""),
            new Problem(
                Problem.Kind.STEPS_FAILING,
                Problem.Severity.WARNING,
                "region-1",
                List.of("estimator"),
                2,
                "",
                List.of("south"),
                1));
    return new ClusterStatus(
        "manager-0",
        NOW_US,
        3,
        TIMING,
        nodes,
        regions,
        changes,
        problems,
        List.of(),
        createLatency());
  }

  private static LatencyStatus createLatency() {
    List<PhaseLatency> phases =
        List.of(
            new PhaseLatency(
                PhaseLatency.Phase.SEALING,
                Collections.nCopies(PhaseLatency.BOUNDS_US.size() + 1, 2L),
                3_000_000));
    return new LatencyStatus(
        List.of(new LatencyStatus.LateCause("worker-1", 40, "sub-1", 7)),
        List.of(new LatencyStatus.NodeLateness("worker-1", 2000, 1000, 0, true)),
        phases,
        phases,
        PhaseLatency.BOUNDS_US,
        List.of(new Relocation(4, 1, "worker-1", "worker-0", Relocation.Cause.DELAYS, 3000, 2, 0)),
        4);
  }

  private static ChangeStatus createChange(
      String id, ChangeState state, String reason, List<ChangeStatus.Transfer> transfers) {
    return new ChangeStatus(
        id,
        1,
        state,
        "operator",
        "",
        "",
        reason,
        NOW_US - 5_000_000,
        0,
        0,
        3,
        0,
        List.of(),
        List.of(),
        transfers,
        List.of(),
        List.of("region-0"),
        "",
        "",
        0,
        List.of(),
        List.of(),
        "");
  }

  private static List<ComponentStatus> createComponents() {
    var steps =
        new ComponentStatus.Steps(
            2_000_000, 3_000_000, 4, 5, new TreeMap<>(Map.of("residual", 0.5)));
    List<String> hosts = List.of("worker-0");
    return List.of(
        new ComponentStatus(
            "estimator",
            "region-1",
            "probe",
            "1",
            List.of("sub-0"),
            List.of(),
            hosts,
            hosts,
            8,
            5000,
            steps,
            List.of(),
            List.of(),
            StepRate.EVERY_TICK));
  }
}
