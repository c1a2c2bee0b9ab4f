# Bug 84: resolving a long outage made live cycles late

**Found by** a model that tested the clients. With 70,000 unresolved cycles, 119 of 400 live ones missed. A group with over 512 KiB per tick resolved
two cycles a second.

**Cause.** Both clients scanned the whole backlog several times a second. A reply ended within its first tick, so the next one repeated the resolved
part.

**Fix.** The clients visit only cycles that have changed. A reply has its whole first tick, and a client that makes no progress asks for one tick
instead of one cycle. The Python client keeps cycles for 24 h, like the Java client, instead of 1 h.

**Test.** `BlockRepliesTest`, and `test_sweep_does_not_visit_the_backlog_of_an_outage`. The Java client's scan has no test of its own.
