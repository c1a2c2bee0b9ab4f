# Bug 105: After a power loss, a gateway has results without their inputs

A model that emulated power losses found it, with a slow fsync of the seal log. The gateway counted as recovered, and re-imaging its peers lost those inputs.

**Cause.** A gateway learns a decision from its peers' votes, so it could sync a tick's results before its own copy of the record. It looks for gaps only among the results.

**Fix.** The result log writes its blocks only after the seal log is synced. The fix of [bug 38](bug-38-input-gap-is-copied.md) keeps existing gaps from spreading.

**Cost.** One more fsync of the seal log a second.

**Test.** `DeliveryTest.syncsNoResultBeforeItsInputs`.
