# Bug 450: a held command arrived after its bound

**Problem.** Once gateways [coalesced commands](gateway-packets.md), 7 of the first 40 graphs of `ResponseTimeBoundTest` exceeded their bound, by 0.1 to 1.1 ms. The first guess was the narrower placement of that hour, but the
figures were equal without it. A gateway holds a command for up to 2 ms, and the analysis did not count that.

**Fix.** The bound now includes the hold. A gateway holds nothing in the last quarter of the deadline, so no verdict changes, and only margins over that quarter fall.

The test shifts each cycle to its seal, which a hold that depends on the time in the tick does not allow. Adding 2 ms to every bound would have hidden errors of that size in the workers' part.
So it compares that part with the time at which the first gateway has the command's quorum, and checks the hold by itself.

One graph later exceeded its bound by 76 µs. Its trace showed a worker that held a frame for 2.7 ms, 8 ms into a tick that was sealed after 3. Workers do that within the input wait, so the shift to the seal is wrong there too.
The test now has an input wait of 0.5 ms, with the same time after it. That also removes the jitter that the bound allowed for and the simulation never had: the ratio of bound to worst cycle is 1.004 at least and 1.025 in the median, where it was 1.3.

That test could no longer catch this bug, so a second one keeps the input wait of 40 ms. Its first version made every tick wait for a silent substation, and passed with the hold removed from the bound: a gateway holds
nothing unless other commands are pending, and the last command of a tick then never waits. The bug needs a tick that has waited, followed by one that is sealed at once. So inputs are dropped at random, every cycle is compared with the
whole bound, and those that have waited also with the bound from their seal. Without the hold in the bound, it fails at the seventh graph.
