# Bug 265: A dispute waits without a limit for a worker that reaches no gateway

A model that tested the core found it. One worker answered the managers, but was cut off from the gateways. A version turned nondeterministic, and its region refused all inputs, also after a revert, until that worker was killed.

**Cause.** A missing vote was excused only if its worker was down. Without inputs, this one never reached the halt tick.

**Fix.** `SilentGateways` follows the gateways that each worker reports as silent. A worker that has reached no running gateway of one of the region's groups for the repair delay counts as lost in the votes.

**Cost.** Such a dispute takes up to 10 s longer than one with all votes.

**Still open.** Repair does not replace that worker, so a component with two replicas gets no cut. `MissingVoteTest.completesACutWhileOneOfTwoReplicasHasNoInputs` is expected to fail.
By reading, a dispute also still waits for a worker that reaches the gateways but lacks a snapshot from its peers.

**Tests.** The two methods of `MissingVoteTest` that end in `CutOffFromTheGateways`.

**Closed later.** Repair now counts such a worker as lost, if a peer of its replicas has inputs. At first a pinned component moved back at once, because a worker without replicas reports no silence, and no cut completed between the moves. The leader now remembers the worker for ten minutes, or until it restarts. The test is no longer expected to fail.
