# Bug 2: Two replicas differ, unseen and for good

It was a documented limit; a model that checked client histories reproduced it, and found that `status` listed no problem. Gateways delivered different commands for one cycle, and each cut took the first replica's state, right or wrong.

**Cause.** With a quorum of one, every copy and every snapshot counted as agreed.

**Fix.** A difference between the outputs or snapshots of two replicas is a dispute. Both recompute from the cut and must agree, which restores the right state after a transient fault.
If they differ again, the component fails, and no longer a consumer with three replicas. `status` and the audit record show each step.

**What is impossible.** A gateway that has one copy cannot tell a dead second replica from a slow one that will differ. It must deliver by the deadline in the first case, so it does in the second,
and another gateway may hold only the other copy. Agreement among the gateways would add a round to every cycle, and still choose the wrong copy half of the time. So commands
can be wrong or differ until the fence, a fraction of a second later. Three replicas prevent that.

**Failed attempt.** With a quorum of two out of two, the wrong command of the test below was not delivered. But a crash of either replica then missed 41 to 43 cycles in three simulated runs, until the managers had lowered the quorum,
where it misses none today. Two replicas exist to mask a crash, so that was undone. `plan` warns of what they give up.

**Cost.** The region is late while it recomputes. A nondeterministic component with two replicas now fails, as one with three does.

**Tests.** The two `twoReplicas` methods of `DeliveredResultTest`. `WrongReplicaTest.aWrongReplicaOfTwoDeliversNoWrongCommand` shows the rest, and is expected to fail.
