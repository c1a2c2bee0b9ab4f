# Bug 205: Collecting every consumer's outputs overloads the leader

A model that tested the fix of bug 167 found it. With 500 JAR components downstream of a nondeterministic one, 2,450 ticks after the cut, the dispute had not ended after 90 s, and the leader counted every node as down.

**Cause.** Each status repeated the recordings of all those components until the resolution.

**First fix.** Besides those of the failing components, a resolution collects at most 20,000 outputs, direct consumers first. Beyond that, a second nondeterministic component lost delivered ticks as in bug 167.

**Fix.** A recording outlasts a replay for as long as its component reads the same inputs. If the replay contradicts it, the replica stops, and a further dispute fails that component after its recorded outputs.
So a resolution can leave components out:

- It logs no references for components that it does not fail. Fetching their payloads had lengthened one dispute from 1.4 s to 4 s and 16 s.
- It collects at most 100,000 outputs, or those of one component. Further failing components get their own resolutions.

Workers that restart during the dispute load their recordings from [the journal](bug-1-delivered-ticks-failed.md).

**Cost.** One more recomputation for each such resolution.

**Still open.** Each resolution and assignment repeats the outputs that its region has logged since the cut. By calculation, about 1.7 million of them exceed a log entry, and that dispute does not end. `assignmentsHoldABoundedCountOfOutputs` shows the growth, and is expected to fail.

**Tests.** `RecordingRetentionTest` (`statusesReportABoundedCountOfDownstreamOutputs`, `secondNondeterministicStageBehindManyConsumers`, `manyCausesAreFailedByBoundedEntriesAndKeepTheirOutputs`)
and `LargeOutputTest.processesThatRestartBeforeTheResolutionKeepTheirSpilledOutputs`.

**Closed later.** [Disputes now select a state](selecting-a-state.md), so no output is logged. The test is no longer expected to fail.
