# Bug 282: The buffered commands of a partly stalled group pause its gateway

A model that tested the fix of [bug 12](bug-12-partly-stalled-group.md) found it. One substation's worker was paused, and another of its group got commands of 256 KiB. After 25 s, the healthy one missed 18 cycles, and 19 more after the stall.

**Cause.** Ticks are evicted only at 128 MiB. A subscription's frames are one array, which doubles, so the gateway by then allocated and copied 256 MiB on its event loop. That is inferred from the tick of the stall.

**Failed attempt.** A window also evicted its overdue ticks once one subscription held 16 MiB, and the same run then missed no cycle. A model that tested it paused the worker for only 7 s.
While the evicted ticks were replayed, the window could log nothing, reached 16 MiB again, and evicted new ticks. The healthy worker replayed after every cut for a minute, on most of a core. That was worse, so the change was undone.

**Still open.** A subscription would have to buffer in segments. `DeliveryTest.evictsTicksBeforeOneSubscriptionHoldsManyCommands` is expected to fail.
