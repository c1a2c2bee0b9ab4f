# Bug 31: A change activates in one region and never in another

Models that tested the gateways and restarts found it. After a pause or power cut during an activation, one region switched and another stopped for good.

**Cause.** An outage is sealed as one range of empty ticks. The rules end an attempt by a record's first tick, so a range over the decision tick left it open, and the next
record could carry *go*. Meanwhile votes were answered with *no-go*, by the log's end tick.

**Fix.** No vote is answered while its attempt is open, and no *go* is proposed after the decision tick. Ending the attempt with the range would be simpler, but a stored log
may have a valid *go* there, and would replay to other epochs. A record that follows a range may now open the next attempt, as it could after single empty records; otherwise
merging those changed the replayed state. A cluster that is already split stays so.

**Cost.** None.

**Tests.** `ActivationTest`. `SealingFaultTest` and the simulator now stop all gateways during activations. `specs/activation.pml` has ranges, and releases a tick with two
epochs under the old rule, which is `BUG_NO_GO_ANSWERED_AFTER_A_RANGE`.
