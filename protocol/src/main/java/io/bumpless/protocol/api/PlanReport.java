package io.bumpless.protocol.api;

import io.bumpless.model.analysis.CriticalPath;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a change would do to the network of {@code baseEpoch}.
 *
 * @param refusals why the change would be refused; empty if it would be admitted
 * @param deletedState the components that would lose their state or a table of it, with the bytes
 *     deleted
 * @param deletedTables for those of them that keep the rest of their state, the deleted tables
 * @param marginBeforeUs the deadline minus the worst response time bound; likewise during and after
 * @param expectedRecoveryUs from a restart of all nodes until cycles are on time, after the change
 * @param workerLoadsUs each used worker's stepping time per tick, after the change
 * @param criticalPath the path with the least margin after the change; null if none was analyzed
 */
public record PlanReport(
    long baseEpoch,
    List<String> refusals,
    List<String> warnings,
    List<String> addedComponents,
    List<String> changedComponents,
    List<String> movedComponents,
    List<String> removedComponents,
    List<String> affectedSubstations,
    SortedMap<String, Long> deletedState,
    SortedMap<String, List<String>> deletedTables,
    long movedStateBytes,
    long migratedStateBytes,
    long marginBeforeUs,
    long marginDuringUs,
    long marginAfterUs,
    long expectedDurationUs,
    long expectedRecoveryUs,
    SortedMap<String, Long> workerLoadsUs,
    @Nullable CriticalPath criticalPath) {
  public PlanReport withWarnings(List<String> newWarnings) {
    return new PlanReport(
        baseEpoch,
        refusals,
        newWarnings,
        addedComponents,
        changedComponents,
        movedComponents,
        removedComponents,
        affectedSubstations,
        deletedState,
        deletedTables,
        movedStateBytes,
        migratedStateBytes,
        marginBeforeUs,
        marginDuringUs,
        marginAfterUs,
        expectedDurationUs,
        expectedRecoveryUs,
        workerLoadsUs,
        criticalPath);
  }

  /** Names what deleting state of {@code component} needs in {@code deletable_components}. */
  public List<String> listDeletions(String component) {
    List<String> tables = deletedTables.get(component);
    return tables == null
        ? List.of(component)
        : tables.stream().map(table -> component + "/" + table).toList();
  }
}
