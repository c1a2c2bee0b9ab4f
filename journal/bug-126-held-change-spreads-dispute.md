# Bug 126: A held change lets a dispute in one region stop another

A model that tested the core found it. While a change that connects two regions was held, a dispute in one cost the other 189 cycles.

**Cause.** Workers prepare both as one region, so the fence, the halt and the recomputation covered both.

**Fix.** The managers roll such a change back before they start the recomputation. Queueing it again would connect the regions again at once. A revert stays, because it may be the remedy.

**Cost.** The operator must submit the change again. One that is submitted during a recomputation still halts the other region until its rollback.

**Test.** `DefectiveVersionTest.heldChangeDoesNotSpreadADisputeToAnotherRegion`.
