package io.bumpless.manager.operator;

import static java.util.Objects.requireNonNull;

import io.bumpless.manager.LeaderContext;
import io.bumpless.manager.health.ClusterHealth;
import io.bumpless.manager.health.ComponentHealth;
import io.bumpless.manager.health.GroupHealth;
import io.bumpless.manager.health.RegionHealth;
import io.bumpless.manager.health.ReportTotals;
import io.bumpless.manager.state.DeployedComponent;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.ComponentSpec;
import io.bumpless.protocol.GatewayAssignment;
import io.bumpless.protocol.GatewayReport;
import io.bumpless.protocol.api.ApiException;
import io.bumpless.protocol.api.ComponentStatus;
import io.bumpless.protocol.api.SearchResult;
import io.bumpless.protocol.api.SubstationStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Describes the running components and substations to operators. It asks no node. */
final class NetworkViews {
  private static final int MAX_SEARCH_RESULT_COUNT = 50;
  private static final int MAX_MONITORED_COMPONENT_COUNT = 2500;

  private final ClusterHealth health;
  private final ReportTotals totals;
  private final Map<String, List<String>> delayedConsumersByProducer = new HashMap<>();

  NetworkViews(LeaderContext context) {
    health = StatusViews.captureHealth(context);
    totals = context.monitor().getTotals();
    for (ComponentSpec consumer : health.deployment().network().components()) {
      consumer
          .definition()
          .delayedInputs()
          .forEach(
              producer ->
                  delayedConsumersByProducer
                      .computeIfAbsent(producer, _ -> new ArrayList<>())
                      .add(consumer.name()));
    }
  }

  List<ComponentStatus> listComponents(String regionName) {
    return describeComponents(getRegion(regionName)).toList();
  }

  /** Prefers components that have failed, then the costliest. The selection rarely changes. */
  List<ComponentStatus> listMonitoredComponents() {
    return StatusViews.listRunningRegions(health).stream()
        .flatMap(this::describeComponents)
        .filter(component -> component.steps() != null)
        .sorted(
            Comparator.comparing(
                    (ComponentStatus component) ->
                        requireNonNull(component.steps()).failedCount() > 0)
                .thenComparingLong(ComponentStatus::wcetUs)
                .reversed())
        .limit(MAX_MONITORED_COMPONENT_COUNT)
        .toList();
  }

  List<SubstationStatus> listSubstations(String regionName) {
    List<SubstationStatus> statuses = new ArrayList<>();
    for (GroupHealth group : getRegion(regionName).groups()) {
      Map<String, GatewayReport.SubstationStatus> reports = new HashMap<>();
      group.getRecentCycles().substations().forEach(report -> reports.put(report.name(), report));
      Map<String, Long> missedCounts = totals.countRecentMisses(group, health.observation());
      for (GatewayAssignment.SubstationPlan substation : group.getSubstations()) {
        GatewayReport.SubstationStatus report = reports.get(substation.name());
        statuses.add(
            new SubstationStatus(
                substation.name(),
                regionName,
                group.getGroup().name(),
                requireNonNull(health.deployment().components().get(substation.commandStreamId()))
                    .spec()
                    .name(),
                group.getGroup().gateways(),
                report == null
                    ? 0
                    : health.deployment().network().timing().getStartUs(report.silentTickCount()),
                missedCounts.getOrDefault(substation.name(), 0L),
                group.isReported()));
      }
    }
    return statuses;
  }

  /** Ignores letter case. Shorter names come first, so an exact match is never cut off. */
  List<SearchResult> searchNames(String query) {
    List<SearchResult> candidates = new ArrayList<>();
    health
        .topology()
        .nodes()
        .forEach(node -> candidates.add(new SearchResult(SearchResult.Kind.NODE, node.name(), "")));
    for (RegionHealth region : StatusViews.listRunningRegions(health)) {
      BiConsumer<SearchResult.Kind, String> addCandidate =
          (kind, name) -> candidates.add(new SearchResult(kind, name, region.name()));
      addCandidate.accept(SearchResult.Kind.REGION, region.name());
      region.groups().stream()
          .flatMap(group -> group.getSubstations().stream())
          .forEach(
              substation -> addCandidate.accept(SearchResult.Kind.SUBSTATION, substation.name()));
      region
          .components()
          .forEach(
              component -> addCandidate.accept(SearchResult.Kind.COMPONENT, component.getName()));
    }
    String lowercaseQuery = query.strip().toLowerCase(Locale.ROOT);
    return candidates.stream()
        .filter(result -> result.name().toLowerCase(Locale.ROOT).contains(lowercaseQuery))
        .sorted(
            Comparator.comparingInt((SearchResult result) -> result.name().length())
                .thenComparing(SearchResult::name))
        .limit(MAX_SEARCH_RESULT_COUNT)
        .toList();
  }

  private Stream<ComponentStatus> describeComponents(RegionHealth region) {
    return region.components().stream()
        .map(component -> describeComponent(region.name(), component));
  }

  private ComponentStatus describeComponent(String region, ComponentHealth componentHealth) {
    DeployedComponent component = componentHealth.component();
    ComponentDefinition definition = component.spec().definition();
    return new ComponentStatus(
        definition.name(),
        region,
        definition.type(),
        definition.version(),
        definition.inputs(),
        definition.delayedInputs(),
        component.hosting().hosts(),
        componentHealth.getReadyHosts(),
        health.observation().getStateBytes(component),
        definition.wcetUs(),
        totals.findSteps(componentHealth),
        componentHealth.listProblems(region),
        delayedConsumersByProducer.getOrDefault(definition.name(), List.of()),
        definition.rate());
  }

  private RegionHealth getRegion(String name) {
    return StatusViews.listRunningRegions(health).stream()
        .filter(region -> region.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new ApiException(ApiException.Code.NOT_FOUND, "there is no region " + name));
  }
}
