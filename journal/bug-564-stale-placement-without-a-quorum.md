# Bug 564: a component started on one worker although all had returned

**Found by** the simulator, in seed 6000104, as a wrong output. It has two faults at once: one worker has wrong memory, and the leader reaches no other worker for 14 s.

**Cause.** The leader placed a new component with three replicas on that worker alone. The commit waited for the gateways, and a bit of the initial state flipped meanwhile. When the partition ended, the change was committed with its
old placement and a lowered quorum. Repair then copied the wrong state to the other two workers.

**Wrong guess.** The output first differed at the activation that gave it a signal upstream. That was only the first tick at which anything read it.

**Fix.** Such a change is planned again if a worker that was down has returned by its commit. Waiting for the workers instead would refuse every addition during their outage. So while they stay down, the quorum is still lowered,
`status` says so, and wrong memory is not masked. By reading, that also applies to a change that was held during such an outage and is committed afterwards.

**Test.** `DegradedNodesTest.placesAnAddedComponentAgainIfItLacksAQuorumAndWorkersReturnBeforeTheCommit`.
