# Bug 5: a repair gave a worker with wrong memory two votes

Found by the simulator (seed 5533), and reproduced on real processes by a model that tested the core. With one worker dead and another
wrong, a repair during the dispute put the wrong worker into a second pipeline, and a wrong command was delivered.

**Cause.** The first pipeline had computed its votes from that worker's frames alone. They still counted after the new replica had voted
too.

**Fix.** A dispute records whether its recomputation trusted pipelines. If the region has stopped being pipelined since, it recomputes again
before any vote counts. By reading, one case remains: the error starts so shortly before the repair that the new replica replays it before
the managers have fenced the region.

**Cost.** One more recomputation in that situation.

**Test.** `WrongReplicaTest.aRepairDuringADisputeGivesTheWrongWorkerNoSecondVote`.
