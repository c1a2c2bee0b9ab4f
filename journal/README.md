# Journal

Each file records one design decision, measurement or bug, with its options, numbers and failures. An entry describes the code of its
time; the [manual](../README.md#documentation) describes today's.

To see how the design came about, read [fragments and the trust rule](fragments.md), then [where the time went at full size](full-size-starting-point.md), and its three remedies:
[hedged frames](hedged-frames.md), [sealing without a leader](leaderless-sealing.md) and [leaving slow machines](leaving-slow-workers.md). The measurements are listed from the oldest.

"Larkmoor" is the reference load: a fictional grid of 400 substations and 2,400 components at 20 Hz, which `scripts/benchmark generate` approximates. Names such as `larkmoor-hosts` or `single-faults` are
rig scenarios that are not in this repository, and "the checker" is a verifier of the rig's histories that shares no code with it.

## Gateways

- [Sealing without a leader](leaderless-sealing.md)
- [Deciding delayed inputs apart from sensor inputs](delayed-inputs-apart.md)
- [A lost site's substations](lost-site.md)
- [Several changes in one activation](batched-activation.md)
- [Changing the members of a group](group-membership.md)
- [Refusing inputs, and keeping groups independent](bounded-backlog.md)
- [Refusing the inputs that overload a gateway](load-shedding.md)
- [Forward steps of a majority of gateway clocks](clock-steps.md)
- [The result log](result-log.md)
- [Copying history back to a gateway](history-recovery.md)
- [Cycle counts that do not fall](cycle-counts.md)
- [Subscriptions to voted outputs](subscriptions.md)
- [Sealing ticks](sealing.md), which [another design](leaderless-sealing.md) has replaced

## Workers and state

- [Fragments, frames and the trust rule](fragments.md)
- [One stream abstraction between gateways and workers](streams.md)
- [First copy, or two equal copies of three](voting.md)
- [Hedged frames](hedged-frames.md)
- [Resolving a dispute by selecting a state](selecting-a-state.md)
- [Recovering a replica's state and inputs](state-recovery.md)
- [Transferring a state from several replicas](multi-source-transfer.md)
- [Snapshots of running state](snapshots.md)
- [Incremental snapshots](incremental-snapshots.md)
- [A recovery time](recovery-time.md)
- [Export, import and restore of state](saved-state.md)
- [Migration and rehearsal without a second copy in the step](migration-and-rehearsal.md)
- [Reconciling one group of fragments, in slices](incremental-reconciliation.md)
- [Rehearsing thousands of unchanged consumers](screening-consumers.md)
- [Slow components](slow-components.md)
- [Leaving a thread whose step overruns](detachable-tasks.md)

## Components and field equipment

- [A deterministic execution budget that numeric code can afford](execution-budget.md)
- [Metering by the call graph of a JAR](call-graph-metering.md)
- [Determinism by construction, stack overflows and leaks](component-determinism.md)
- [Libraries that inspect their machine](single-core-machine.md)
- [Semantics have versions](semantics-versions.md)
- [The state estimator](grid-components.md)
- [The IEEE C37.118 adapter](pmu-adapter.md)
- [The bridge to field equipment](bridge.md)

## Changes and placement

- [How the manager drives a change](manager.md)
- [Concurrent changes](concurrent-changes.md)
- [Concurrent changes in one connected graph](connected-changes.md)
- [Planning from the edits](incremental-planning.md)
- [Assignments as deltas](assignment-deltas.md)
- [Cuts during changes](cuts-during-changes.md)
- [The time to apply a change](time-to-apply.md)
- [Automatic revert and rollouts](automatic-revert.md)
- [Shadow runs](shadow-runs.md)
- [Signals](signals.md)
- [Schedulability analysis](schedulability.md)
- [A stored schedule, planned by work stealing](planned-schedule.md)
- [Placement by list scheduling](placement.md), which [another design](planned-schedule.md) has replaced

## Machines and links

- [Leaving slow workers and gateways](leaving-slow-workers.md)
- [Leaving slow gateways](leaving-slow-gateways.md)
- [Adding and replacing nodes](membership.md)
- [How nodes learn of added, replaced and removed nodes](cluster-file-distribution.md)
- [Certificate rotation, revocation and client limits](certificate-rotation.md)
- [How certificates are renewed](certificate-renewal.md)
- [Restarting a manager whose disk may be empty or old](manager-restart.md)
- [Raft after a long partition, and after a torn write](raft-reconnection.md)
- [JARs beside the log](jar-files.md)
- [DNS outages, dropped connections and slow links](wide-area-links.md)
- [Retransmitting within a cycle](packet-loss.md)

## Operators' tools

- [One health function, and counters that do not fall](health.md)
- [Tracing](tracing.md)
- [A status page that outlives the leader](status-page.md)
- [Answering a week later](explain-and-replay.md)
- [Backup and restore](backup.md)
- [The server of the operator API](http-server.md)
- [Reading the files that operators write](file-input.md)
- [How long commands and changes take](command-times.md)

## The cost of a cycle

- [What a tick costs, by counts](tick-cost.md)
- [CPU time of the cycle path](cycle-path-cpu.md)
- [Allocation on the cycle path](cycle-path-allocation.md)
- [The cost of frames and packets](stream-cost.md)
- [Sixty workers that all send to each other](dense-traffic.md)
- [A gateway's packets](gateway-packets.md)
- [Thousands of client connections on one gateway](client-loops.md)
- [Slices and overload in the substation client](client-overload.md)
- [The cost of small fragments](fragment-cost.md)
- [The workers' share of a cycle](worker-cycle-cost.md)
- [The cache misses of a step](step-cache-misses.md)
- [Status reports by exception](status-reports.md)
- [The managers in steady state](manager-steady-state.md)

## The JVM, the kernel and scarce cores

- [JVM options and thread priorities of a node](node-jvm-options.md)
- [The optimizing compiler in every role](trained-compiler.md)
- [Which code the optimizing compiler takes](optimized-code.md)
- [The CPU time of a node's start](start-up-time.md)
- [The speed targets: where they stand](speed-targets.md)
- [Real-time scheduling of the event loops](real-time-scheduling.md)
- [Workers with one core](one-core-workers.md)
- [Deleting files without stalling fsyncs](file-deletion.md)
- [Stalls from the page cache's writeback](page-cache-writeback.md)
- [What limits a move of 2 GiB](move-speed.md)
- [Recovering lost replicas with little spare CPU time](recovery-under-load.md)
- [A resuming worker on shared cores](resuming-worker.md)

## Testing

- [Can the simulator's checks fail?](simulator.md)
- [Checking the trust rule](checking-the-trust-rule.md)
- [The test of each finding](tests-of-findings.md)
- [A connection for each substation](rig-connections.md)
- [How the rig partitions and slows links](rig-link-faults.md)
- [Parallel tests](parallel-tests.md)
- [Design review](design-review.md)
- [Independent check of the promises](promise-check.md)
- [Second independent check of the promises](promise-check-under-load.md)
- [Third independent check of the promises](promise-check-after-fixes.md)
- [Fourth independent check of the promises](promise-check-after-recovery-fixes.md)
- [Fifth independent check of the promises](promise-check-after-load-fixes.md)
- [Sixth independent check of the promises](promise-check-after-tenfold-fixes.md)
- [The checks before 0.2.0](checks-before-0.2.0.md)

## Measurements on many machines

- [Runs on 30 and 600 machines, before fragments](many-hosts-before-fragments.md)
- [Many machines](many-machines.md)
- [Where the time went at full size, in release 0.1.0](full-size-starting-point.md)
- [Where the time goes at full size, with hedged frames and leaderless sealing](full-size-after-hedging.md)
- [Where the time goes at full size, when work leaves slow machines](full-size-with-relocation.md)
- [Where the time goes at full size, with spare gateways](full-size-with-spare-gateways.md)
- [Where the time goes at full size, before the release](full-size-before-the-release.md)
- [Two builds in one cluster](two-builds-in-one-cluster.md)

## Measurements on one machine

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
- [The first runs with fragments](first-runs-with-fragments.md)
- [Fragments against `3faf640`](runs-against-the-release.md)
- [What the bug fixes cost](cost-of-the-fixes.md)
- [Hedged frames and leaderless sealing under real stalls](stalls-with-real-processes.md)
- [An irregular grid of 900 substations at 60 Hz](irregular-grid.md)
- [2,400 substations at 60 Hz on separate machines](national-grid.md)
- [One region on 33 machines](one-region-on-33-machines.md)

## Bugs

[Known issues](../docs/known-issues.md) lists those that are open.

- [Bug 1: A nondeterministic component is failed from before delivered ticks](bug-1-delivered-ticks-failed.md)
- [Bug 2: Two replicas differ, unseen and for good](bug-2-two-replicas-differ.md)
- [Bug 3: A lost state costs its consumers their delivered ticks](bug-3-state-lost-rewrites-ticks.md)
- [Bug 4: an export came from one replica without a vote](bug-4-export-without-a-vote.md)
- [Bug 5: a repair gave a worker with wrong memory two votes](bug-5-second-pipeline-gives-two-votes.md)
- [Bug 6: a backup after a region split held a state twice](bug-6-backup-after-region-split.md)
- [Bug 7: three planted bugs were not known to fail any test](bug-7-planted-bugs-without-a-test.md)
- [Bug 8: a migration that throws after the commit](bug-8-migration-throws-after-commit.md)
- [Bug 9: gateways that started with fast clocks sealed the future](bug-9-fast-clocks-at-start.md)
- [Bug 10: admission ignores that a migration widens records](bug-10-admission-ignores-that-migration-widens-records.md)
- [Bug 11: a busy cluster stays late after a fault](bug-11-lateness-after-a-fault.md)
- [Bug 12: a partly stalled group stops its healthy commands](bug-12-partly-stalled-group.md)
- [Bug 14: the managers of a local cluster elected no leader on busy cores](bug-14-local-managers-starve.md)
- [Bug 15: an outside check of power cuts failed now and then](bug-15-power-cuts-check-fails.md)
- [Bug 16: a single fault sometimes causes a stall](bug-16-unexplained-stall.md)
- [Bug 17: a full collection made a tick late during a fault](bug-17-collection-during-a-fault.md)
- [Bug 18: Cycles are late at the first cut after a diverging version](bug-18-late-cycles-after-revert.md)
- [Bug 19: an overloaded rig client reported cycles over a second after their deadline](bug-19-overloaded-client-reports-late.md)
- [Bug 20: cycles were missed with one site cut off and packet loss](bug-20-packet-loss-with-a-site-cut-off.md)
- [Bug 21: overloaded machines reverted a good change](bug-21-overloaded-machines-revert-good-change.md)
- [Bug 22: a repeated command has other content](bug-22-repeated-command-has-other-content.md)
- [Bug 26: a follower acknowledged entries that it had not stored](bug-26-unstored-entries-acknowledged.md)
- [Bug 27: a full disk was taken for a corrupt log](bug-27-full-disk-taken-for-corruption.md)
- [Bug 28: a previous cluster's disk overwrote the managers' log](bug-28-foreign-data-directory.md)
- [Bug 29: a partitioned leader kept answering](bug-29-partitioned-leader-keeps-answering.md)
- [Bug 30: A single gateway starts on a corrupt seal log](bug-30-single-gateway-skips-corruption.md)
- [Bug 31: A change activates in one region and never in another](bug-31-partial-activation.md)
- [Bug 32: Commands of a new epoch overtake a disputed tick](bug-32-commands-after-disputed-tick.md)
- [Bug 33: a restart after a removal destroyed the restore point](bug-33-restore-point-lost-by-restart.md)
- [Bug 34: draining during a held change lost its restore point](bug-34-restore-point-after-drain.md)
- [Bug 35: a wrong restore point gained a majority by being copied](bug-35-wrong-restore-point-wins.md)
- [Bug 36: re-imaging workers in turn lost restore points](bug-36-reimaging-loses-restore-points.md)
- [Bug 37: Re-imaging gateways in turn loses the results of removed groups](bug-37-removed-group-history-lost.md)
- [Bug 38: A gap in one gateway's input history is copied to all](bug-38-input-gap-is-copied.md)
- [Bug 39: `safe-to-stop` approves the gateway that masks a peer's fault](bug-39-masked-gateway-fault.md)
- [Bug 40: a manager that could not store a snapshot counted as healthy](bug-40-failed-snapshot-install.md)
- [Bug 41: `safe-to-stop` ignored pipelines](bug-41-safe-to-stop-ignores-pipelines.md)
- [Bug 42: one rehearsal made a whole backup unrestorable](bug-42-rehearsal-blocks-restore.md)
- [Bug 43: a change during a backup did not restart the copy](bug-43-change-during-backup.md)
- [Bug 44: a restore of 2,400 components timed out](bug-44-restore-of-many-components.md)
- [Bug 45: a lost state came back as a healthy initial state](bug-45-backup-hides-lost-state.md)
- [Bug 46: a backup failed when its source worker died](bug-46-backup-fails-with-its-worker.md)
- [Bug 47: one lost frame reset a stage with several phasors](bug-47-missing-phasor-resets-stage.md)
- [Bug 48: rounding decided an ambiguous measurement error](bug-48-ambiguous-error-decided-by-rounding.md)
- [Bug 49: a branch of very low impedance gave a wrong estimate](bug-49-low-impedance-branch.md)
- [Bug 50: a lower reset_count cleared a latched open command](bug-50-lower-reset-count-clears-latch.md)
- [Bug 51: a revert reorders inputs](bug-51-revert-reorders-inputs.md)
- [Bug 52: a revert is partial](bug-52-revert-is-partial.md)
- [Bug 53: `set` edits another component](bug-53-set-edits-another-component.md)
- [Bug 54: an overtaken change is applied with other edits](bug-54-overtaken-change-is-applied-with-other-edits.md)
- [Bug 55: a rebuilt JAR undoes another user's edit without a question](bug-55-rebuilt-jar-undoes-another-users-edit-without-question.md)
- [Bug 56: compiled code threw exceptions without a message](bug-56-compiled-exception-has-no-message.md)
- [Bug 57: some clocks did not show the tick](bug-57-clocks-in-components.md)
- [Bug 58: an uncommitted change corrupted live commands through a scratch field](bug-58-shared-scratch-fields.md)
- [Bug 59: re-imaging reinstalled an old revocation list](bug-59-reimaging-forgets-revocations.md)
- [Bug 60: an interrupted restore left every safeguard off](bug-60-interrupted-restore.md)
- [Bug 61: A region with `step_when_absent` never resumes after a long outage](bug-61-outage-stalls-region.md)
- [Bug 62: a change commits although an unedited component lacks the plan](bug-62-change-commits-although-unedited-component-lacks-plan.md)
- [Bug 63: preparing a migration stalled every host](bug-63-migration-stalls-workers.md)
- [Bug 64: two groups get one name](bug-64-two-groups-get-one-name.md)
- [Bug 65: a held move of a single replica stopped the cuts of its region](bug-65-held-move-stops-cuts.md)
- [Bug 66: a restoring revert crashes every leader](bug-66-restoring-revert-crashes-every-leader.md)
- [Bug 67: a former leader never rejoined](bug-67-former-leader-never-rejoins.md)
- [Bug 68: a large plan exceeds a log entry](bug-68-large-plan-exceeds-log-entry.md)
- [Bug 69: a leader that reached only managers kept its role](bug-69-leader-without-data-plane.md)
- [Bug 70: a flipped bit on one manager kept another out](bug-70-damaged-manager-blocks-peer.md)
- [Bug 71: A change stays committed with a long input wait or a high rate](bug-71-change-never-activates.md)
- [Bug 72: The first network cannot be applied while a gateway is down](bug-72-first-network-with-gateway-down.md)
- [Bug 73: an empty id blocks its region](bug-73-empty-id-blocks-its-region.md)
- [Bug 74: an automatic revert waits for an approver](bug-74-automatic-revert-waits-for-approver.md)
- [Bug 75: a leak inside a JDK buffer was never noticed](bug-75-leak-in-jdk-buffer.md)
- [Bug 76: a shadow run that exhausted the heap stopped the workers](bug-76-shadow-run-exhausts-heap.md)
- [Bug 77: a worker that replayed large outputs exhausted its heap](bug-77-replay-exhausts-heap.md)
- [Bug 78: a manager did not start with 2 GiB of memory](bug-78-manager-on-small-machine.md)
- [Bug 79: a gateway that could not start filled its disk](bug-79-restart-loop-fills-disk.md)
- [Bug 80: one InternalError failed a component until the next change](bug-80-constructed-error-fails-component.md)
- [Bug 81: gateways dropped a client's results beyond 1 MiB](bug-81-results-dropped-above-one-mib.md)
- [Bug 82: a large client was locked out by its own late reports](bug-82-client-locked-out.md)
- [Bug 83: the Python client adopted unusable credentials](bug-83-python-adopts-unusable-credential.md)
- [Bug 84: resolving a long outage made live cycles late](bug-84-resolution-after-long-outage.md)
- [Bug 85: a later edit ends an automatic revert](bug-85-later-edit-ends-automatic-revert.md)
- [Bug 86: a defect during an election causes no revert](bug-86-defect-during-election-causes-no-revert.md)
- [Bug 87: a rollout skips its wait](bug-87-rollout-skips-its-wait.md)
- [Bug 88: fail-safe counted statuses in arrival order](bug-88-fail-safe-in-arrival-order.md)
- [Bug 89: a longer deadline gave false late statuses](bug-89-false-late-after-longer-deadline.md)
- [Bug 90: a removed substation lost its commands in flight](bug-90-commands-lost-at-removal.md)
- [Bug 91: a repeated input got a second status and result](bug-91-second-status-for-repeated-input.md)
- [Bug 92: the Python client lacked two callbacks](bug-92-python-missing-callbacks.md)
- [Bug 93: ticks got the wrong PMU frame](bug-93-pmu-wrong-frame.md)
- [Bug 94: a non-ASCII name stopped the adapter, and mixed captures were empty](bug-94-pmu-names-and-captures.md)
- [Bug 95: `explain` named a change of the old cluster, and `replay` failed for a new region](bug-95-explain-and-replay-after-restore.md)
- [Bug 96: commands exit 0 without effect](bug-96-commands-exit-0-without-effect.md)
- [Bug 97: a revert makes a held change lose its import](bug-97-revert-makes-held-change-lose-its-import.md)
- [Bug 98: metrics fail after a region returns](bug-98-metrics-fail-after-region-returns.md)
- [Bug 99: plans fill the JAR store](bug-99-plans-fill-jar-store.md)
- [Bug 100: a lost warning and duplicate names](bug-100-lost-warning-and-duplicate-names.md)
- [Bug 101: A takeover refuses punctual inputs if the deadline is long](bug-101-takeover-refuses-inputs.md)
- [Bug 102: `pmu decode --json` lacked `stations[].name`](bug-102-decode-lacks-station-name.md)
- [Bug 103: the status page shows false values](bug-103-status-page-shows-false-values.md)
- [Bug 104: an installed Raft snapshot was never synced](bug-104-installed-snapshot-not-synced.md)
- [Bug 105: After a power loss, a gateway has results without their inputs](bug-105-results-without-inputs.md)
- [Bug 106: commands exited before their files were durable](bug-106-renames-not-synced.md)
- [Bug 107: a power loss undid a revocation](bug-107-revocation-lost-by-power-loss.md)
- [Bug 108: a viewer's incomplete frames stopped a gateway](bug-108-incomplete-frames-exhaust-memory.md)
- [Bug 109: unlisted and replaced managers were trusted](bug-109-unlisted-and-replaced-managers.md)
- [Bug 110: a substation reported late cycles for another region](bug-110-late-report-for-other-group.md)
- [Bug 111: the loader accepted some forms of forbidden calls](bug-111-forbidden-calls-accepted.md)
- [Bug 112: a replay ended before its state was loaded](bug-112-replay-ends-before-its-state-is-loaded.md)
- [Bug 113: a single manager did not start after a power loss](bug-113-single-manager-after-power-loss.md)
- [Bug 114: a half-copied credential was never adopted](bug-114-half-copied-credential.md)
- [Bug 115: a revert escapes the audit record and a safeguard](bug-115-revert-escapes-audit-record-and-safeguard.md)
- [Bug 116: `doctor` accepted another cluster's credential](bug-116-doctor-accepts-foreign-credential.md)
- [Bug 117: a large static leak makes other regions late](bug-117-static-leak-delays-other-regions.md)
- [Bug 118: other failures hide a watched defect](bug-118-other-failures-hide-watched-defect.md)
- [Bug 119: `set` applies a corrupted value](bug-119-set-applies-corrupted-value.md)
- [Bug 120: resetting a producer restarts its failed consumer](bug-120-resetting-producer-restarts-its-failed-consumer.md)
- [Bug 121: `replay --candidate` missed differences behind a failed producer](bug-121-candidate-keeps-absent-link.md)
- [Bug 122: changes without edits displaced restore points](bug-122-empty-change-deletes-restore-point.md)
- [Bug 123: an older backup was restored with the history of a newer one](bug-123-restore-of-an-older-backup.md)
- [Bug 124: a node whose fsync hung counted as healthy](bug-124-hung-fsync-counts-as-healthy.md)
- [Bug 125: A region stalls while two of three workers reach only the managers](bug-125-workers-cut-from-gateways.md)
- [Bug 126: A held change lets a dispute in one region stop another](bug-126-held-change-spreads-dispute.md)
- [Bug 127: a preview ignores an import](bug-127-preview-ignores-import.md)
- [Bug 128: a revert's record names no JAR](bug-128-reverts-record-names-no-jar.md)
- [Bug 129: a revert undoes later equal edits](bug-129-revert-undoes-later-equal-edits.md)
- [Bug 130: a rollout deletes its own restore points](bug-130-rollout-deletes-its-own-restore-points.md)
- [Bug 131: an outage uses up a rollout's wait](bug-131-outage-uses-up-rollouts-wait.md)
- [Bug 132: with one undrained worker, a new single replica stopped the cuts of its region](bug-132-drain-stops-checkpoints.md)
- [Bug 133: `state export` replaced a file without `--force`](bug-133-export-replaces-a-file.md)
- [Bug 134: no backup was possible with an audit record above 15 MB](bug-134-large-audit-record-blocks-backups.md)
- [Bug 135: a freeze misses a blocked change](bug-135-freeze-misses-blocked-change.md)
- [Bug 136: a payload that ends in its CRC-32 can be reported accepted for another](bug-136-digest-of-checksummed-payloads.md)
- [Bug 137: an actuator client withheld every command as early](bug-137-commands-too-early.md)
- [Bug 138: adding a bus could not be reverted](bug-138-estimator-bus-edit.md)
- [Bug 139: the execution budget threw in correct Java](bug-139-meter-reads-stale-view.md)
- [Bug 140: an exception in a Python listener disabled fail-safe](bug-140-python-listener-exception.md)
- [Bug 141: a lazily allocated scratch object changes other hashes](bug-141-scratch-object-changes-hashes.md)
- [Bug 142: the data error of a stream's second PMU opened a healthy breaker](bug-142-second-pmu-quality-ignored.md)
- [Bug 143: a lost state is exported and restored](bug-143-lost-state-is-exported.md)
- [Bug 144: a restore follows that of another backup](bug-144-restore-follows-another-backup.md)
- [Bug 145: an unloadable version stalls its region](bug-145-unloadable-version-stalls-its-region.md)
- [Bug 146: a producer's edit makes its consumer fail](bug-146-producer-edit-fails-its-consumer.md)
- [Bug 147: an invalid digest file stopped a manager's compaction](bug-147-invalid-digest-stops-compaction.md)
- [Bug 148: a restarted manager hung after it installed a snapshot](bug-148-snapshot-installed-into-longer-log.md)
- [Bug 149: an election reopens an automatic revert period](bug-149-election-reopens-a-revert-period.md)
- [Bug 150: a revert keeps a replaced input](bug-150-revert-keeps-a-replaced-input.md)
- [Bug 151: a revert undoes an equal later edit](bug-151-revert-undoes-an-equal-edit.md)
- [Bug 152: a failed automatic revert blocks the next](bug-152-failed-revert-blocks-the-next.md)
- [Bug 153: a comma in a manager's data directory gave a misleading error](bug-153-comma-in-data-directory.md)
- [Bug 154: a rollout waited for ever in a region without commands](bug-154-rollout-waits-without-commands.md)
- [Bug 155: a change during a partial stall stops the whole group](bug-155-change-stops-partly-stalled-group.md)
- [Bug 156: two edits of one list of inputs crashed every leader](bug-156-input-edits-crash-every-leader.md)
- [Bug 157: a repeated id ignores its base epoch](bug-157-repeated-id-ignores-base-epoch.md)
- [Bug 158: a later wave deleted state that nobody had confirmed](bug-158-unconfirmed-state-is-deleted.md)
- [Bug 159: a watched change was dropped by the wall clock](bug-159-watched-change-is-dropped.md)
- [Bug 160: the log of a release replayed to restore points that it had deleted](bug-160-replay-revives-restore-points.md)
- [Bug 161: a revoked user's command exited 3](bug-161-revoked-user-exits-3.md)
- [Bug 162: an unproven revert can break the 99.9% of P2](bug-162-unproven-revert.md)
- [Bug 163: the Python client forgot revocations](bug-163-python-forgets-revocations.md)
- [Bug 164: two-digit years depended on the real clock](bug-164-two-digit-years.md)
- [Bug 165: A torn write is taken for a flipped bit, and a flipped length for a torn write](bug-165-torn-write-or-flipped-bit.md)
- [Bug 166: a size limit of the JDK counted as a failure of the machine](bug-166-jdk-size-limit.md)
- [Bug 167: nondeterministic components in series lose delivered ticks](bug-167-nondeterministic-stages-in-series.md)
- [Bug 168: the cut after a failure rests on one disk](bug-168-unvoted-cut-on-one-disk.md)
- [Bug 169: a component that fails every step is only degraded](bug-169-failing-component-only-degraded.md)
- [Bug 170: two replicas that differ confirm a restore point](bug-170-restore-point-of-differing-pair.md)
- [Bug 171: a repeated export id returns another component's state](bug-171-export-id-of-another-component.md)
- [Bug 172: one faulty read deletes a good snapshot](bug-172-faulty-read-deletes-snapshot.md)
- [Bug 173: an old watched change removed a later component of the same name](bug-173-old-watch-removes-a-successor.md)
- [Bug 174: a rollout's wait elapsed while all cycles of its region failed](bug-174-rollout-counts-failing-cycles.md)
- [Bug 175: one gateway with a fast clock made every command early](bug-175-fast-gateway-makes-commands-early.md)
- [Bug 176: the consumer check rolls back a valid edit](bug-176-consumer-check-rolls-back-valid-edit.md)
- [Bug 177: a marginal phasor reset the timer of a faulted one](bug-177-marginal-phasor-resets-timer.md)
- [Bug 178: a client that only receives missed its fail-safe](bug-178-receiver-misses-fail-safe.md)
- [Bug 179: a permitted `--delay-ticks` got every input refused](bug-179-pmu-delay-exceeds-window.md)
- [Bug 180: a client with many long names never connected](bug-180-long-names-exceed-a-frame.md)
- [Bug 181: a leader that could not reach one group kept its role](bug-181-leader-cut-from-one-group.md)
- [Bug 182: an error of the JVM in the running version blocked its revert](bug-182-jvm-error-blocks-revert.md)
- [Bug 183: collecting recorded outputs stalls the managers](bug-183-output-collection-stalls-managers.md)
- [Bug 184: a resolution fails ticks that a delayed input has passed on](bug-184-delayed-input-skips-disputed-tick.md)
- [Bug 185: `status` did not name a manager that still ran the old release](bug-185-old-manager-is-not-named.md)
- [Bug 186: a defect stalled the leader after many watched changes](bug-186-watched-changes-stall-the-leader.md)
- [Bug 187: a client of one substation exceeded its limits at high rates](bug-187-high-rate-exceeds-request-limit.md)
- [Bug 188: one input stopped all workers through Gatherers.windowFixed](bug-188-uncharged-window.md)
- [Bug 189: re-imaging all workers loses the archived snapshots](bug-189-reimaging-loses-archived-snapshots.md)
- [Bug 190: two replays wait for each other](bug-190-replays-wait-for-each-other.md)
- [Bug 191: two replicas were never compared](bug-191-two-replicas-never-compared.md)
- [Bug 192: without `quality_column`, a PMU's flagged values count as good](bug-192-flagged-values-without-quality-column.md)
- [Bug 193: ticks got the previous PMU frame if timestamps were truncated](bug-193-truncated-pmu-timestamps.md)
- [Bug 194: one wrong worker cost cycles when a change ended the pipelines](bug-194-wrong-worker-and-its-pipeline.md)
- [Bug 195: A recomputation that agrees discards the recorded outputs](bug-195-agreed-recomputation-discards-recordings.md)
- [Bug 196: A past shortage of memory fails other components](bug-196-growth-limit-fails-other-components.md)
- [Bug 197: A second failure drops the logged outputs](bug-197-second-failure-drops-references.md)
- [Bug 198: one substation at its limit of bindings locked out a whole concentrator](bug-198-binding-limit-rejects-concentrator.md)
- [Bug 199: the named groups of a regular expression had another order on each worker](bug-199-order-of-named-groups.md)
- [Bug 200: A change stays committed while the leader cannot reach the proposer](bug-200-change-stays-committed.md)
- [Bug 201: A replay across an activation restarts a consumer's recording](bug-201-activation-restarts-recording.md)
- [Bug 202: A cut names one of two differing states during a move](bug-202-cut-names-differing-state.md)
- [Bug 203: An agreed recomputation differs from the delivered outputs](bug-203-recomputation-contradicts-delivered-outputs.md)
- [Bug 204: `node add` fails halfway without another node's credential](bug-204-node-add-needs-other-credentials.md)
- [Bug 205: Collecting every consumer's outputs overloads the leader](bug-205-collected-outputs-overload-leader.md)
- [Bug 206: A restarted link passes a disputed tick](bug-206-link-passes-disputed-tick.md)
- [Bug 207: a failure after its period reverted the last wave of a paused rollout](bug-207-later-outage-reopens-period.md)
- [Bug 208: an earlier release's restore point of a lost state is restored](bug-208-old-restore-point-of-a-lost-state.md)
- [Bug 209: `doctor` confirmed a host whose credentials were all foreign](bug-209-doctor-confirms-a-foreign-host.md)
- [Bug 210: A late dispute fails the reverted, correct version](bug-210-late-dispute-fails-correct-version.md)
- [Bug 211: re-imaging one worker made the others exit](bug-211-reimage-stops-source-workers.md)
- [Bug 212: a migration copies large constants twice per component](bug-212-migration-copies-constants.md)
- [Bug 213: one overrun makes the other components of its type late](bug-213-overrun-recreates-components.md)
- [Bug 214: an election reopens an expired automatic revert period](bug-214-election-reopens-a-revert-period.md)
- [Bug 215: A producer's transient fault fails its healthy consumer](bug-215-transient-fault-fails-consumer.md)
- [Bug 216: further JDK calls differed between replicas](bug-216-jdk-sources-of-nondeterminism.md)
- [Bug 217: results were dropped between the parts of an attach](bug-217-results-dropped-between-attach-parts.md)
- [Bug 218: an aborted step corrupted a cache of Commons Math](bug-218-aborted-step-corrupts-library-cache.md)
- [Bug 219: hashing large inputs saturates a gateway](bug-219-input-hash-stalls-gateways.md)
- [Bug 220: a memory shortage during a replay fails steps that were delivered](bug-220-replay-crash-fails-delivered-steps.md)
- [Bug 221: after an upgrade, a cut names an earlier release's snapshot that differs from the live state](bug-221-cut-names-an-earlier-releases-snapshot.md)
- [Bug 222: one snapshot that exceeds the archive evicts or blocks all others](bug-222-large-snapshot-empties-the-archive.md)
- [Bug 223: a revert releases a latched breaker](bug-223-revert-releases-breaker.md)
- [Bug 224: clients keep their locations after a return to older data](bug-224-clients-keep-locations.md)
- [Bug 225: keys with equal hash codes had another order on each replica](bug-225-hash-map-order-of-colliding-keys.md)
- [Bug 226: the first ticks of a much shorter input wait are late](bug-226-shorter-input-wait-is-late.md)
- [Bug 227: added gateways move the leadership to a manager with an old cluster file](bug-227-added-gateways-move-the-leadership.md)
- [Bug 228: a manager with an expired certificate counts as a voter](bug-228-expired-manager-counts-as-voter.md)
- [Bug 229: a gateway reports a wrong oldest input after a partition](bug-229-wrong-oldest-input.md)
- [Bug 230: a replay and a live replica wait for each other](bug-230-replay-waits-for-live-replica.md)
- [Bug 231: A change stops a healthy region while another region's gateways are down](bug-231-barrier-waits-for-other-region.md)
- [Bug 232: On busy cores, a wiped gateway copies its history in the smallest pages](bug-232-slow-reads-shrink-history-pages.md)
- [Bug 233: a confirmed import is lost with one worker's disk](bug-233-import-confirmed-on-one-disk.md)
- [Bug 234: a shorter deadline causes a false fail-safe](bug-234-false-fail-safe-after-shorter-deadline.md)
- [Bug 235: a loop over cache misses escapes the budget](bug-235-cache-misses-escape-budget.md)
- [Bug 236: a static map that a lambda wrote through its entries stayed shared](bug-236-static-map-written-in-lambda.md)
- [Bug 237: constant-time JDK calls were charged by the size of their receiver](bug-237-constant-time-calls-charged-by-size.md)
- [Bug 238: parts of `java.time` were refused](bug-238-zone-rules-refused.md)
- [Bug 239: a new revocation list cost a Python client cycles](bug-239-python-client-drops-inputs-on-revocation.md)
- [Bug 240: the late reports after a pause disconnected the client](bug-240-late-reports-exceed-request-size.md)
- [Bug 241: the cluster did not count what a Python client missed in an outage](bug-241-python-client-drops-late-reports.md)
- [Bug 242: the largest input at 100 Hz exceeded the rate limit](bug-242-largest-input-exceeds-byte-rate.md)
- [Bug 243: a dispatcher ignores a reset if it had no step in between](bug-243-reset-without-a-step.md)
- [Bug 244: a replay merges distant steps into one fragment](bug-244-replay-merges-distant-steps.md)
- [Bug 245: a consumer never learns that outputs have expired](bug-245-closed-log-hides-expired-outputs.md)
- [Bug 246: A replica that recomputes alone overrides its own recording](bug-246-lone-replica-ignores-contradiction.md)
- [Bug 247: An archived snapshot keeps a single copy](bug-247-archived-snapshot-has-one-copy.md)
- [Bug 248: a relay state from a cluster with a higher rate never trips](bug-248-relay-from-higher-rate-never-trips.md)
- [Bug 249: a gateway's restart makes a crashing step count as delivered](bug-249-gateway-restart-counts-as-delivery.md)
- [Bug 250: steps that are reported as failed stay in the state](bug-250-failed-steps-stay-in-the-state.md)
- [Bug 251: the rig's relay drops the data of a client that closes at once](bug-251-relay-drops-early-data.md)
- [Bug 252: recorded outputs lengthen a worker's garbage collections](bug-252-recorded-outputs-lengthen-pauses.md)
- [Bug 253: A contradiction prevents the lowering of a quorum](bug-253-contradiction-prevents-lowered-quorum.md)
- [Bug 254: The index of many small seal records exhausts a gateway's heap](bug-254-seal-record-index-exhausts-heap.md)
- [Bug 255: A handover cut names one of two states while the third replica is down](bug-255-handover-cut-with-a-replica-down.md)
- [Bug 256: a replica with a corrupt instance keeps diverging](bug-256-corrupt-instance-keeps-diverging.md)
- [Bug 257: a held change stops the cuts of a live region](bug-257-held-change-stops-cuts-of-a-live-region.md)
- [Bug 258: a restoring revert rewinds a cured component](bug-258-restore-rewinds-a-cured-component.md)
- [Bug 259: copied classes were initialized early, and had other constants](bug-259-early-class-initialization.md)
- [Bug 260: a cold static cache failed a replayed step](bug-260-cold-cache-fails-replay.md)
- [Bug 261: a PMU clock that was 1 s fast displaced correct frames](bug-261-pmu-clock-one-second-fast.md)
- [Bug 262: caches that read each other escaped the budget](bug-262-recursive-caches-escape-budget.md)
- [Bug 263: The managers misjudge whether a crashing step must be repeated](bug-263-which-crashing-steps-were-delivered.md)
- [Bug 264: static scratch space stayed shared behind a collector](bug-264-static-scratch-behind-a-collector.md)
- [Bug 265: A dispute waits without a limit for a worker that reaches no gateway](bug-265-dispute-waits-for-cut-off-worker.md)
- [Bug 266: One lost and one faulty worker fail a correct version](bug-266-split-vote-fails-correct-version.md)
- [Bug 267: an upgrade replays delivered ticks with changed built-in types](bug-267-upgrade-replays-changed-built-in-types.md)
- [Bug 268: a backup of 3c718a5 hid a lost state](bug-268-old-backup-hides-lost-state.md)
- [Bug 269: the upgrade reverts a good change](bug-269-upgrade-reverts-a-good-change.md)
- [Bug 270: A lowered quorum is not restored during a dispute](bug-270-lowered-quorum-stays-during-dispute.md)
- [Bug 271: some work inside the JDK escapes the budget](bug-271-uncharged-jdk-work.md)
- [Bug 272: an outvoted replica counts alone](bug-272-outvoted-replica-counts-alone.md)
- [Bug 273: an under-voltage timer survived one missing tick too many](bug-273-missing-phasor-gap.md)
- [Bug 274: deferred late reports exceeded the gateways' rate limit](bug-274-late-reports-exceed-rate-limit.md)
- [Bug 275: the first use of a class whose initializer fails differed from later ones](bug-275-failed-class-initializer.md)
- [Bug 276: a stack overflow in a class initializer is not repeated](bug-276-stack-overflow-in-class-initializer.md)
- [Bug 277: `Parameters.getEnum` did not match names](bug-277-enum-parameter-by-name.md)
- [Bug 278: the MATPOWER reader ignored `eval`](bug-278-matpower-eval.md)
- [Bug 279: a gateway that reaches no worker blocks every move](bug-279-isolated-gateway-blocks-moves.md)
- [Bug 280: a renumbered host gives its pipeline a second vote](bug-280-renumbered-host-votes-twice.md)
- [Bug 281: a group that seals nothing stays healthy](bug-281-unsealed-group-stays-healthy.md)
- [Bug 282: The buffered commands of a partly stalled group pause its gateway](bug-282-buffered-commands-pause-gateway.md)
- [Bug 283: a partly reverted wave was shown as reverted](bug-283-partly-reverted-wave.md)
- [Bug 284: a new subscription reported a dispute before its third copy](bug-284-new-subscription-reports-a-dispute.md)
- [Bug 285: an activation joined a live replica to a lagging one](bug-285-activation-waits-for-a-lagging-replica.md)
- [Bug 286: the admitted bound did not hold at short periods](leaderless-sealing.md#problem)
- [Bug 287: an overloaded client reported cycles late](client-overload.md#bug-287-an-overloaded-client-reported-cycles-late)
- [Bug 288: a rehearsal made a connected grid late](incremental-reconciliation.md)
- [Bug 289: the estimator ignored switching, and an unprotected breaker was no problem](bug-289-estimator-ignores-switching.md)
- [Bug 290: two of three PMU frames were dropped](bug-290-frames-between-ticks.md)
- [Bug 291: one absent unit dropped a concentrator's data](bug-291-absent-unit-drops-stream.md)
- [Bugs 292 to 295: DNS outages, dropped connections and slow links](wide-area-links.md)
- [Bug 296: retired workers stayed problems, and delayed every repair](bug-296-retired-workers.md)
- [Bug 298: the rig opened a listener for every pair of nodes](bug-298-relay-listeners.md)
- [Bug 299: a request that changed nothing succeeded without a majority](bug-299-request-without-majority.md)
- [Bug 300: three counts of the status page were misleading](bug-300-status-page-counts.md)
- [Bug 301: a failed static initializer gave no cause](single-core-machine.md)
- [Bug 310: two inputs of one session stop or split its group](bug-310-conflicting-inputs.md)
- [Bug 311: the first activation of a starting cluster can end in a no-go](bug-311-first-attempt-at-startup.md)
- [Bug 320: a delivered command is logged as absent](bug-320-delivered-command-logged-as-absent.md)
- [Bug 321: snapshots with different histories had equal digests](bug-321-snapshot-digests-collide.md)
- [Bug 330: one timely vote hid a slow disk](bug-330-one-timely-vote-hides-slow-disk.md)
- [Bug 370: two bridges compete while the cluster is overloaded](bug-370-bridges-compete-under-overload.md)
- [Bug 450: a held command arrived after its bound](bug-450-held-commands-exceed-the-bound.md)
- [Bug 480: the network history lost running versions](bug-480-history-loses-running-versions.md)
- [Bug 500: a slow output is lost before it is due](bug-500-slow-output-lost-before-it-is-due.md)
- [Bugs 550 and 553: a fence discarded the delivered hashes, and an idle subscription reported a tie](selecting-a-state.md)
- [Bugs 551 and 552: removed groups lost their history, and a restarted client its addresses](cluster-file-distribution.md)
- [Bug 554: a change of rate blocked reverts](slow-components.md)
- [Bug 555: a new consumer did not get a signal's pending value](signals.md)
- [Bug 556: slow outputs are late after the faults have ended](bug-556-late-slow-outputs.md)
- [Bug 560: a change that added a component stayed `preparing`](bug-560-revision-prepared-before-its-plan.md)
- [Bug 561: a gateway sealed a slow output under the old rate](bug-561-output-under-the-old-rate.md)
- [Bug 562: fast replicas waited for a slow step](bug-562-fragments-wait-for-a-slow-step.md)
- [Bug 563: an absent output hid an older one](bug-556-late-slow-outputs.md#bug-563)
- [Bug 564: a component started on one worker although all had returned](bug-564-stale-placement-without-a-quorum.md)
- [Bug 565: a dispute waited for a component that could not recompute](bug-565-dispute-waits-for-a-blocked-component.md)
- [Bug 566: the first input after attaching is refused](bug-566-first-input-after-attaching.md)
- [Bug 580: a change waited for gateways that had left its groups](bug-580-change-waits-for-former-gateways.md)
- [Bug 581: a quorum was lowered while the other replicas were starting](bug-581-quorum-lowered-while-replicas-start.md)
- [Bug 582: admission counts no packets](national-grid.md#what-stands-in-the-way)
- [Bug 583: late cycles on busy hosts](full-size-before-the-release.md#what-stands-in-the-way)
- [Bug 620: the commit of a held change loses inputs without consent](bug-145-unloadable-version-stalls-its-region.md)
- [Bug 640: the first ticks wait for a lost site](lost-site.md#measurements)
- [Bug 641: the Python client learned of no new gateway](cluster-file-distribution.md)
- [Bug 642: a slow copy of a state is repeated](recovery-time.md)
- [Bug 650: a restored state commands an old set-point](bug-650-restored-state-commands-an-old-set-point.md)
- [Bug 651: a pause and one lost disk lose the history of a removed group](cluster-file-distribution.md)
- [Bug 652: a differing replay goes unnoticed after a power loss](bug-652-replay-unnoticed-after-a-power-loss.md)
- [Bug 653: a power loss widens a dispute to its region](bug-653-power-loss-widens-a-dispute.md)
