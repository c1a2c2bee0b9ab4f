# Bug 282: The buffered commands of a partly stalled group pause its gateway

A model that tested the fix of [bug 12](bug-12-partly-stalled-group.md) found it. One substation's worker was paused, and another of its group got commands of 256 KiB. After 25 s, the healthy one missed 18 cycles, and 19 more after the stall.

**Cause.** Ticks were evicted only at 128 MiB. A subscription's frames are one array, which doubles, so the gateway by then allocated and copied 256 MiB on its event loop. That is inferred from the tick of the stall.

**Fix.** A window also evicts its overdue ticks once one of its subscriptions holds 16 MiB. The same run then missed no cycle.

**Cost.** Shorter stalls lead to an eviction, and so to a replay afterwards.

**Test.** `DeliveryTest.evictsTicksBeforeOneSubscriptionHoldsManyCommands`.
