# Bug 205: Collecting every consumer's outputs overloads the leader

A model that tested the fix of bug 167 found it. With 500 JAR components downstream of a nondeterministic one, 2,450 ticks after the cut, the dispute had not ended after 90 s, and the leader counted every node as down.

**Cause.** Each status repeated the recordings of all those components until the resolution.

**Fix.** Besides those of the failing components, a resolution collects at most 20,000 outputs, direct consumers first.

**Cost.** Beyond that limit, a second nondeterministic component loses delivered ticks as in bug 167. Keeping the recordings through the replay would need no limit, but was not tried.

**Not covered.** Healthy consumers with large outputs still fetch their logged payloads, which lengthened one dispute from 1.4 s to 4 s and 16 s.

**Test.** `RecordingRetentionTest.statusesReportABoundedCountOfDownstreamOutputs`; `secondNondeterministicStageBehindManyConsumers` is expected to fail.
