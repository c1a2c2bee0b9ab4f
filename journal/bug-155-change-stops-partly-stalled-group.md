# Bug 155: a change during a partial stall stops the whole group

**Found by** a model that tested the fix of bug 32. After one substation's slow version was replaced, another of its group had 29 and 33 of 800
commands on time. `3c718a5` had all of them.

**Cause.** With the first fix of bug 32, `CommandFeeds` withheld a new epoch until every earlier command of the group had arrived.

**Fix.** The managers tell gateways which earlier commands each new one depends on, as [bug 32](bug-32-commands-after-disputed-tick.md) describes. Usually
those are only the substation's own.

**Test.** `DeliveryTest.deliversANewEpochWhileAnotherSubstationStalls`, and `PartlyStalledGroupTest.aChangeDuringTheStallKeepsTheOtherSubstationOnTime`.
