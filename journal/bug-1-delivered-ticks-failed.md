# Bug 1: A nondeterministic component is failed from before delivered ticks

The recording that this entry describes was later replaced by [selecting a state](selecting-a-state.md).

It was a documented limit; a model that checked client histories reproduced it. A component kept a clock reading in a Java field, and the state of its healthy consumer lost 149 delivered ticks.

**Cause.** A resolution recomputes the region from the cut. The component could not repeat its earlier outputs, so the only result on which its replicas agreed was a failure from the cut.

**Fix.** Workers record the outputs of components from JARs back to the cut. Before it fails one, the manager collects the recordings, and logs the most frequent output of each
tick that a gateway may have delivered. Every replay takes those instead of what the step computes, so the failure starts after them.

At first a recording ended at 4 MiB, and a resolution at 8 MiB. Older outputs now go to unsynced files. Beyond 256 KiB, the resolution logs only an output's length and checksum, and a
replay fetches each from a worker that has it. If none has, the step's own output counts if it has that checksum.

| rejected option | reason |
| --- | --- |
| Continue from one pipeline's running states | They contain the disputed steps, whose commands have no quorum |
| Create a new instance for the replay | It resets this field, but not one that was set before the cut |
| Sync every output before its delivery | It adds an fsync to each cycle, for a case that the SDK forbids. Nothing less survives a power loss |
| Request a cut when a recording nears its bound | A cut takes seconds, and 4 MiB can be four ticks |
| Log all payloads in several entries | Every manager and assignment would hold them |

**Cost.** One copy per recorded output, up to 32 MiB of them per worker in buffers of up to twice that size, one more log entry per failure, and version 3 of the node protocol and of the managers' log.

Outputs beyond the memory cost one write to the page cache, and up to 32 MiB more heap.

**Restarts.** The recordings were lost with their processes, and a replay then continued with other outputs. Workers now append them to a journal, which they do not sync, and load it at the start.
A replay from the cut that computes another output from the same inputs stops before it publishes it. If a quorum stops, the dispute fails the component after its recorded outputs.
That costs one write per burst of steps beside the cycle path, and up to 256 MiB of disk.

A replica that copied its peers' state also restarted its recording, so a rolling restart within one cut interval lost the earlier outputs everywhere. A recording now has a gap there, unless its replica was
found wrong, and the manager fills each worker's gaps from the others (`RecordingRetentionTest.lostStateAfterARollingRestartOfItsConsumers`).

**Still open.** A power loss of all workers that have the outputs, or a kill of all of them between a step and its write. The delivered output then exists nowhere, and no computation gives it again.
Only an fsync before each publication prevents that. On the development machine, one took 0.7 ms at the median, but 24 ms at p99 and 39 ms at p99.9 beside a snapshot that was being written. Every fragment
on a cycle's path would wait for one, which breaks the deadlines of clusters within the fault model. So it was not built.

**Not covered.** Outputs that exceed 1 GiB or 100,000 per worker and cut, or that a full or slow disk did not take.

**Tests.** `DefectiveVersionTest`, `LargeOutputTest`, `UnrecordedOutputTest` and the simulator, with `DIVERGE_IN_FIELD` and `KILL`. The power loss in `UnrecordedOutputTest` is expected to fail.
