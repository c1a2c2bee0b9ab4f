# Bug 67: a former leader never rejoined

A model that tested gateways and managers found it. A leader that was paused or partitioned until the next Raft snapshot stayed down,
and no log said why.

**Cause.** Its next index was the first of the new leader's purged log. Ratis 3.2.2 then sent no snapshot, and its appender ended with
an exception that the log level hid.

**Fix.** Ratis 3.3.1, which has RATIS-2487 and RATIS-2499. `ratis-metrics-default` stays at 3.2.2: we could not resolve 3.3.1, and the
source is the same. Ratis's warnings are logged, except those of `GrpcLogAppender`, which wrote four lines a second for an unreachable
follower.

**Test.** `RatisLogTest.formerLeaderRejoinsAfterItsTermIsPurged`.
