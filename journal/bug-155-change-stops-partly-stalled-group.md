# Bug 155: a change during a partial stall stops the whole group

**Found by** a model that tested the fix of bug 32. After one substation's slow version was replaced, another of its group had 29 and 33 of 800
commands on time. `3c718a5` had all of them.

**Cause.** Since that fix, `CommandFeeds` withholds a new epoch until every earlier command of the group has arrived.

**Fix.** None yet. The fix of bug 32 stays, because that bug delivered wrong commands. A substation should wait only for those that share a component
with it, which gateways do not know.

**Test.** `DeliveryTest.deliversANewEpochWhileAnotherSubstationStalls` is expected to fail.
