# Bug 246: A replica that recomputes alone overrides its own recording

A model that tested the fix of bug 1 found it. The other replicas of a nondeterministic component were down, and the last one restarted. Its replay stopped at a contradiction,
but the managers logged that the replicas agree, and a delivered sum downstream fell from 378 to 190.

**Cause.** The [check of the recordings](bug-203-recomputation-contradicts-delivered-outputs.md) needed two equal reports, although one replica was enough to end the dispute.

**Fix.** Each replica reports how far it has recorded. One that has not recorded the contradicted tick abstains, and the others decide, also if that is only one.
Counting only the hosts that report would not do: a peer that returns, or its replacement, reports without any evidence.

**Cost.** Two fields in node protocol 3. The region waits until the other hosts have returned or count as lost, which takes 90 s if two have failed together. If the only recorded output was itself wrong through a transient fault,
the component is failed, as with a single replica.

**Test.** `UnrecordedOutputTest.loneReplicaThatContradictsItsRecordingIsFailedAfterIt`.
