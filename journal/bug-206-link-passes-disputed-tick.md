# Bug 206: A restarted link passes a disputed tick

A model that tested the fix of [bug 32](bug-32-commands-after-disputed-tick.md) found it. A correcting change activated two ticks into a dispute, and one gateway restarted. 656 of 1,814 commands of a healthy region were wrong.

**Cause.** An existing delayed input had no barrier, on the assumption that its subscription passes no disputed tick. After a restart or a resolution it starts at the newest frame.

**Fix.** Its barrier waits for a command that covers the producer. For components that no command covers, a resolution keeps the steps that a link has passed, as for unread ones in bug 32.

**Cost.** At each change of its region, a delayed input waits for that command's last earlier tick, and is absent while that command stalls.

**Test.** `EpochBarrierTest.restartedLinkPassesNoValueFromFailedSteps`.
