# Bug 5: a repair gave a worker with wrong memory two votes

Found by the simulator (seed 5533), and reproduced on real processes by a model that tested the core. With one worker dead and another
wrong, a repair during the dispute put the wrong worker into a second pipeline, and a wrong command was delivered.

**Cause.** The first pipeline had computed its votes from that worker's frames alone. They still counted after the new replica had voted
too.

**First fix.** A dispute records whether its recomputation trusted pipelines. If the region has stopped being pipelined since, it recomputes again
before any vote counts. That left an error that starts just before a repair or a move, and that the new replica replays before the fence.

**Fix.** When a region stops being pipelined, the hosts that it gains have no vote (`PipelineJoins`). They get it once the former hosts have agreed on every tick
up to the switch, or the region recomputes without pipelines (`HostConfirmations`). If the former hosts lose their quorum without a dispute, the new ones vote at once.

**Rejected.** Recomputing at each such repair would cost cycles. Waiting for the next cut is not enough, because its tick can precede the switch.

**Cost.** Such a repair restores redundancy a few seconds later, and adds a line to the audit record. A move's new hosts do not vote before it is applied.

**Tests.** The three methods of `WrongReplicaTest` that end in `NoSecondVote`.
