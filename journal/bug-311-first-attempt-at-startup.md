# Bug 311: the first activation of a starting cluster can end in a no-go

**Found by** restoring an assertion of `GroupSealerTest` that "Seal ticks without a leader" had relaxed: no attempt fails from startup on.

**Cause.** The no-go belongs to the first epoch, which has one group. In seed 1, one member started the first four ticks alone, with an attempt
whose decision tick was the fifth. Its peers started their first tick only then, too late for a go. The second attempt succeeded, and the epoch
activated 9 ticks later than first proposed. This happened in 2 of seeds 1 to 10. The activation across disjoint groups had no no-go in any of them.

**Fix.** A member opens no attempt until its process has learned a decision of the group, which shows that a majority is sealing.

That covered only the deciding group. With a lead of four ticks instead of five, 9 of the 100 seeds failed again, because another group of the scope sealed its first
tick after 226 ms. The first epoch, which no cycle waits for, now starts with twice the lead.

**Tests.** `GroupSealerTest.firstAttemptOfAStartingClusterSucceeds` runs 100 seeds, and `firstAttemptSucceedsBetweenGatewaysThatShareNoGroup` again allows no no-go at all.
