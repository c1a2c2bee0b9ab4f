package io.bumpless.node.http;

import static java.util.Objects.requireNonNull;

import io.bumpless.model.Timing;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ChangeState;
import io.bumpless.protocol.api.ChangeStatus;
import io.bumpless.protocol.api.ClusterStatus;
import io.bumpless.protocol.api.ClusterStatus.Node;
import io.bumpless.protocol.api.ClusterStatus.Region;
import io.bumpless.protocol.api.ComponentStatus;
import io.bumpless.protocol.api.LatencyStatus;
import io.bumpless.protocol.api.OperatorService;
import io.bumpless.protocol.api.PhaseLatency;
import io.bumpless.protocol.api.Problem;
import io.bumpless.runtime.security.Credential;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** One scrape of {@code /metrics}. Only the leader reports the cluster, so sums count it once. */
final class Metrics {
  private static final String PREFIX = "bumpless_";
  private static final int MAX_DECLARED_SERIES_COUNT = 10_000;

  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  private Metrics() {}

  static Route createRoute(OperatorService service, Credential credential) {
    return Route.of(
        "GET", "/metrics", Permission.READ, _ -> new Metrics().collectMetrics(service, credential));
  }

  private Response collectMetrics(OperatorService service, Credential credential)
      throws IOException {
    Optional<ClusterStatus> status = queryLeader(service.getStatus());
    new Series<>(List.of(credential), _ -> Labels.EMPTY)
        .addGauge("manager_leader", "1 if this manager leads", _ -> status.isPresent() ? 1 : 0)
        .addGauge(
            "certificate_expiry_timestamp_seconds",
            "When this manager's certificate expires",
            own -> own.certificate().getNotAfter().toInstant().toEpochMilli() / 1e3);
    status.ifPresent(this::addClusterMetrics);
    queryLeader(service.listMonitoredComponents()).ifPresent(this::addComponentMetrics);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(body, snapshots.build());
    return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
  }

  private static <T> Optional<T> queryLeader(CompletableFuture<T> result) {
    try {
      return Optional.of(OperatorRoutes.awaitResult(result));
    } catch (ApiException e) {
      if (e.getCode() != ApiException.Code.UNAVAILABLE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private void addClusterMetrics(ClusterStatus status) {
    new Series<>(List.of(status), _ -> Labels.EMPTY)
        .addGauge("epoch", "The running epoch", ClusterStatus::epoch);
    List<ChangeState> unfinishedStates =
        Stream.of(ChangeState.values()).filter(state -> !state.isFinal()).toList();
    new Series<>(unfinishedStates, state -> Labels.of("state", formatEnum(state)))
        .addGauge("changes", "Unfinished changes", state -> findChanges(status, state).count())
        .addGauge(
            "change_age_seconds",
            "Time since the oldest change was committed, or else submitted",
            state ->
                findChanges(status, state)
                        .mapToLong(
                            change ->
                                status.unixUs()
                                    - Math.max(change.submittedUs(), change.committedUs()))
                        .max()
                        .orElse(0)
                    / 1e6);
    new Series<>(status.nodes(), Metrics::createLabels)
        .addGauge("node_up", "1 if the node answers the leader", node -> node.isUp() ? 1 : 0)
        .addGauge(
            "node_retired",
            "1 if the worker is drained and has no replica",
            node -> node.isDrained() && node.replicaCount() == 0 ? 1 : 0)
        .addGauge("node_replicas", "Hosted components or input groups", Node::replicaCount)
        .addGauge(
            "node_clock_offset_seconds",
            "The node's clock minus the leader's",
            node -> node.clockOffsetUs() / 1e6)
        .addGauge("node_retained_bytes", "Size of a gateway's seal log", Node::retainedBytes)
        .addGauge("node_retention_limit_bytes", "Limit of that size", Node::retentionLimitBytes);
    // An unknown count has no sample, because a step up from 0 would look like new events.
    new Series<>(status.nodes().stream().filter(Node::isUp).toList(), Metrics::createLabels)
        .addCounter("node_divergences", "Outputs whose copies differed", Node::divergenceCount)
        .addCounter("node_failed_steps", "Steps that threw or hung", Node::failedStepCount);
    addProblemMetrics(status.problems());
    addLatencyMetrics(status.latency());
    if (status.timing() != null) {
      addRegionMetrics(status, status.timing());
      addHistoryMetrics(status, status.timing());
    }
  }

  private void addLatencyMetrics(LatencyStatus latency) {
    new Series<>(
            latency.lateCauses(),
            cause -> Labels.of("cause", cause.name().isEmpty() ? "(unknown)" : cause.name()))
        .addGauge(
            "late_cycles",
            "The last minute's late cycles that waited longest for this node or substation",
            LatencyStatus.LateCause::cycleCount);
    new Series<>(latency.nodes(), node -> Labels.of("node", node.name()))
        .addGauge(
            "node_lateness_seconds",
            "The delay per tick that the node adds, beyond its peers'",
            node -> node.sumLatenessUs() / 1e6)
        .addGauge(
            "node_slow", "1 while the node's lateness stays high", node -> node.isSlow() ? 1 : 0);
    new Series<>(List.of(latency), _ -> Labels.EMPTY)
        .addCounter(
            "relocations",
            "Slow workers whose replicas were moved to a spare",
            LatencyStatus::relocationCount);
    List<Double> bounds =
        Stream.concat(
                PhaseLatency.BOUNDS_US.stream().map(boundUs -> boundUs / 1e6),
                Stream.of(Double.POSITIVE_INFINITY))
            .toList();
    HistogramSnapshot.Builder histogram =
        HistogramSnapshot.builder()
            .name(PREFIX + "phase_seconds")
            .help("Durations of each phase of a cycle, on all nodes");
    for (PhaseLatency phase : latency.totalPhases()) {
      histogram.dataPoint(
          HistogramDataPointSnapshot.builder()
              .labels(Labels.of("phase", formatEnum(phase.phase())))
              .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, phase.counts()))
              .sum(phase.sumUs() / 1e6)
              .build());
    }
    snapshots.metricSnapshot(histogram.build());
  }

  private void addRegionMetrics(ClusterStatus status, Timing timing) {
    new Series<>(List.of(timing), _ -> Labels.EMPTY)
        .addGauge("deadline_seconds", "The deadline of a cycle", _ -> timing.deadlineUs() / 1e6);
    new Series<>(status.regions(), region -> Labels.of("region", region.name()))
        .addGauge("region_substations", "Substations", Region::substationCount)
        .addGauge(
            "region_degraded", "Components and groups that lack a replica", Region::degradedCount)
        .addGauge(
            "region_unavailable", "Components and groups that cannot run", Region::unavailableCount)
        .addGauge(
            "region_latency_seconds",
            "Worst recent cycle latency at a gateway",
            region -> region.latencyUs() / 1e6)
        .addGauge(
            "region_checkpoint_timestamp_seconds",
            "Time of the last complete checkpoint, or 0",
            region -> timing.getStartUs(region.cutTick()) / 1e6)
        .addGauge(
            "region_healthy",
            "1 if commands are on time and every node has recovered",
            region -> region.health() == ClusterStatus.Health.HEALTHY ? 1 : 0);
    new Series<>(
            status.regions().stream().filter(Region::isMissedCountKnown).toList(),
            region -> Labels.of("region", region.name()))
        .addCounter(
            "region_missed_cycles", "Late, refused and failed cycles", Region::missedCycleCounter);
  }

  private void addProblemMetrics(List<Problem> problems) {
    new Series<>(
            problems.stream()
                .filter(problem -> problem.subjectCount() == 0)
                .map(Problem::kind)
                .distinct()
                .toList(),
            kind -> Labels.of("kind", formatEnum(kind)))
        .addGauge("cluster_problem", "1 while the workers lack capacity in this way", _ -> 1);
    new Series<>(
            problems.stream()
                .filter(problem -> problem.region().isEmpty() && problem.subjectCount() > 0)
                .toList(),
            problem ->
                Labels.of(
                    "node", problem.subjects().getFirst(), "kind", formatEnum(problem.kind())))
        .addGauge("node_problem", "1 while the node has this problem", _ -> 1);
    new Series<>(
            problems.stream().filter(problem -> !problem.region().isEmpty()).toList(),
            problem ->
                Labels.of(
                    "region",
                    problem.region(),
                    "kind",
                    formatEnum(problem.kind()),
                    "subject",
                    problem.subjects().getFirst()))
        .addGauge(
            "region_problem",
            "Components, groups or substations with this problem; subject is the first",
            Problem::subjectCount);
  }

  private void addComponentMetrics(List<ComponentStatus> components) {
    Function<ComponentStatus, Labels> labeler =
        component -> Labels.of("region", component.region(), "component", component.name());
    new Series<>(components, labeler)
        .addGauge(
            "component_wcet_seconds",
            "Declared worst-case step time",
            component -> component.wcetUs() / 1e6)
        .addGauge(
            "component_step_mean_seconds",
            "Recent mean step time of the slowest replica",
            component -> getSteps(component).meanNs() / 1e9)
        .addGauge(
            "component_step_max_seconds",
            "Longest recent step",
            component -> getSteps(component).maxNs() / 1e9)
        .addCounter(
            "component_overruns",
            "Steps longer than declared, on all replicas",
            component -> getSteps(component).overrunCount())
        .addCounter(
            "component_failed_steps",
            "Steps that threw or hung, on all replicas",
            component -> getSteps(component).failedCount());
    List<Map.Entry<Labels, Double>> declared = new ArrayList<>();
    for (ComponentStatus component : components) {
      getSteps(component)
          .metrics()
          .forEach(
              (name, value) ->
                  declared.add(Map.entry(labeler.apply(component).add("metric", name), value)));
    }
    new Series<>(declared.stream().limit(MAX_DECLARED_SERIES_COUNT).toList(), Map.Entry::getKey)
        .addGauge("component_metric", "A metric that the component declared", Map.Entry::getValue);
  }

  private static ComponentStatus.Steps getSteps(ComponentStatus component) {
    return requireNonNull(component.steps());
  }

  private void addHistoryMetrics(ClusterStatus status, Timing timing) {
    new Series<>(
            status.nodes().stream().filter(node -> node.history().firstResultTick() != 0).toList(),
            Metrics::createLabels)
        .addGauge(
            "node_result_history_seconds",
            "Age of a gateway's oldest result",
            node -> (status.unixUs() - timing.getStartUs(node.history().firstResultTick())) / 1e6)
        .addGauge(
            "node_input_history_seconds",
            "Age of a gateway's oldest input payload",
            node -> (status.unixUs() - timing.getStartUs(node.history().firstInputTick())) / 1e6)
        .addGauge(
            "node_history_bytes",
            "Disk space of those results and inputs",
            node -> node.history().sizeBytes());
  }

  private static Labels createLabels(Node node) {
    return Labels.of("node", node.name(), "role", formatEnum(node.role()));
  }

  private static Stream<ChangeStatus> findChanges(ClusterStatus status, ChangeState state) {
    return status.changes().stream().filter(change -> change.state() == state);
  }

  private static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  /** Adds metrics that have one sample for each of the same items. */
  private final class Series<T> {
    private final List<T> items;
    private final Function<T, Labels> labeler;

    Series(List<T> items, Function<T, Labels> labeler) {
      this.items = items;
      this.labeler = labeler;
    }

    Series<T> addGauge(String name, String help, ToDoubleFunction<T> getter) {
      GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(PREFIX + name).help(help);
      for (T item : items) {
        gauge.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(labeler.apply(item))
                .value(getter.applyAsDouble(item))
                .build());
      }
      snapshots.metricSnapshot(gauge.build());
      return this;
    }

    Series<T> addCounter(String name, String help, ToDoubleFunction<T> getter) {
      CounterSnapshot.Builder counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
      for (T item : items) {
        counter.dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(labeler.apply(item))
                .value(getter.applyAsDouble(item))
                .build());
      }
      snapshots.metricSnapshot(counter.build());
      return this;
    }
  }
}
