# Journal

Each file records one design decision or measurement, with its options, numbers and failures. An entry describes the code of its
time; the [manual](../README.md#documentation) describes today's.

## Inputs, activation and results

- [Sealing ticks](sealing.md)
- [Refusing inputs, and keeping groups independent](bounded-backlog.md)
- [Forward steps of a majority of gateway clocks](clock-steps.md)
- [The result log](result-log.md)
- [Copying history back to a gateway](history-recovery.md)
- [Cycle counts that do not fall](cycle-counts.md)

## Workers and state

- [Fragments, frames and the trust rule](fragments.md)
- [One stream abstraction between gateways and workers](streams.md)
- [First copy, or two equal copies of three](voting.md)
- [Recovering a replica's state and inputs](state-recovery.md)
- [Snapshots of running state](snapshots.md)
- [Migration and rehearsal without a second copy in the step](migration-and-rehearsal.md)
- [Transferring a state from several replicas](multi-source-transfer.md)
- [Export, import and restore of state](saved-state.md)
- [Leaving a thread whose step overruns](detachable-tasks.md)

## Components

- [A deterministic execution budget that numeric code can afford](execution-budget.md)
- [Determinism by construction, stack overflows and leaks](component-determinism.md)
- [The state estimator](grid-components.md)
- [The IEEE C37.118 adapter](pmu-adapter.md)

## Managers and changes

- [How the manager drives a change](manager.md)
- [Restarting a manager whose disk may be empty or old](manager-restart.md)
- [Raft after a long partition, and after a torn write](raft-reconnection.md)
- [Placement by list scheduling](placement.md)
- [Schedulability analysis](schedulability.md)
- [Concurrent changes](concurrent-changes.md)
- [Automatic revert and rollouts](automatic-revert.md)
- [Shadow runs](shadow-runs.md)

## Operations

- [One health function, and counters that do not fall](health.md)
- [A status page that outlives the leader](status-page.md)
- [Backup and restore](backup.md)
- [Answering a week later](explain-and-replay.md)
- [Adding and replacing nodes](membership.md)
- [Certificate rotation, revocation and client limits](certificate-rotation.md)
- [The server of the operator API](http-server.md)
- [Reading the files that operators write](file-input.md)

## Speed

- [CPU time of the cycle path](cycle-path-cpu.md)
- [The cost of small fragments](fragment-cost.md)
- [Allocation on the cycle path](cycle-path-allocation.md)
- [JVM options and thread priorities of a node](node-jvm-options.md)
- [Real-time scheduling of the event loops](real-time-scheduling.md)
- [Deleting files without stalling fsyncs](file-deletion.md)
- [What limits a move of 2 GiB](move-speed.md)
- [How long commands and changes take](command-times.md)
- [Sixty workers that all send to each other](dense-traffic.md)
- [Recovering lost replicas with little spare CPU time](recovery-under-load.md)
- [A resuming worker on shared cores](resuming-worker.md)

## Testing

- [Can the simulator's checks fail?](simulator.md)
- [Checking the trust rule](checking-the-trust-rule.md)
- [The test of each finding](tests-of-findings.md)
- [A connection for each substation](rig-connections.md)
- [How the rig partitions and slows links](rig-link-faults.md)
- [Design review](design-review.md)
- [Independent check of the promises](promise-check.md)
- [Second independent check of the promises](promise-check-under-load.md)
- [Third independent check of the promises](promise-check-after-fixes.md)
- [Fourth independent check of the promises](promise-check-after-recovery-fixes.md)
- [Fifth independent check of the promises](promise-check-after-load-fixes.md)
- [Sixth independent check of the promises](promise-check-after-tenfold-fixes.md)

## Measurements

- [The first runs with fragments](first-runs-with-fragments.md)
- [Fragments against `3faf640`](runs-against-the-release.md)
- [The baseline](baseline.md)
- [Scenarios with faults and large state, before fragments](performance-before-fragments.md)
- [Benchmark results, before fragments](benchmark-results-before-fragments.md)
- [The cost of large states, before fragments](state-performance-before-fragments.md)
- [Comparing with other ways to change a running network](comparisons.md)
- [Sixty workers on one machine](large-scenarios.md)
- [Ten times the load, with pinned replicas](tenfold-load.md)
- [The one-hour run](one-hour-run.md)
- [Load tests on a shared machine](shared-machine-runs.md)
- [Does a node's load stay flat up to 1,000 machines?](simulated-scale.md)
- [Many machines](many-machines.md)
- [Runs on 30 and 600 machines, before fragments](many-hosts-before-fragments.md)
