package io.bumpless.protocol.api;

import java.util.List;
import java.util.SortedMap;

/**
 * What a change would do to the network of {@code baseEpoch}.
 *
 * @param refusals why the change would be refused; empty if it would be admitted
 * @param deletedState the components that would lose their state or a table of it, with the bytes
 *     deleted
 * @param marginBeforeUs the deadline minus the worst response time bound; likewise during and after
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
    long movedStateBytes,
    long migratedStateBytes,
    long marginBeforeUs,
    long marginDuringUs,
    long marginAfterUs,
    long expectedDurationUs) {}
