package io.bumpless.manager.planning;

import io.bumpless.manager.cluster.Observation;
import io.bumpless.manager.state.DesiredState;
import io.bumpless.model.ComponentProfile;
import io.bumpless.model.Network;
import io.bumpless.model.Topology;
import io.bumpless.model.analysis.Mode;
import io.bumpless.model.plan.NetworkDiff;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;

/**
 * Everything that planning reads. It is immutable, so planning runs off the event loop.
 *
 * @param profiles what the code of each added or redefined component declares, by name
 * @param droppedTables by the same names, the maximum bytes of each table that is not migrated
 * @param resetNames the components that get a new state, as if removed and added again
 * @param unixUs the cluster's time, from which new groups seal
 * @param requestedNames the entries that a change with a base edits, even if the edits are in
 *     effect already
 * @param allowsUnproven admits the change even if the analysis cannot prove its deadlines
 * @param targetTasks the {@link Plan#targetTasks} of the previous plan of this change, or none
 */
record PlanRequest(
    Topology topology,
    DesiredState desired,
    Observation observation,
    Set<String> slowNodes,
    Network network,
    NetworkDiff diff,
    Map<String, ComponentProfile> profiles,
    Map<String, SortedMap<String, Long>> droppedTables,
    Set<String> resetNames,
    long unixUs,
    Set<String> requestedNames,
    boolean allowsUnproven,
    Map<String, Mode.Task> targetTasks) {}
