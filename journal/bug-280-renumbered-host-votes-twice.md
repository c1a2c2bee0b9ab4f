# Bug 280: a renumbered host gives its pipeline a second vote

A model that read the code suspected it, and the simulator showed it. It was not tried on real processes.

A move from one worker to another was unfinished, and a second change named both in `nodes`. The first worker missed that assignment. A wrong value upstream in their
pipeline was then delivered as a command.

**Cause.** The second move gives the first worker another replica index (`Hosting.addTargets`). With its stale assignment it still trusts its old pipeline alone, but the gateways count
it under the new index, with the old quorum until the change is applied. `PipelineJoins` covers only added hosts.

**Attempt.** Giving renumbered hosts no vote passes the test. It was not kept: by reading, it lowers the quorum to one if a placement renumbers two hosts. Limited to hosts that shared an index,
it leaves the case in which the displaced host of the new index is the stale one. A complete fix must suspend the pipelines until every host has the new indexes.

**Fix.** Each frame already named the pipeline that its sender trusts. A subscriber now counts the copy under that index, and under its own route's only if the sender is in no pipeline.
Two hosts that trust one pipeline then share a vote, whatever assignments they and the subscriber have, and no quorum is lowered.

**Test.** `RenumberedReplicaTest`.
