# Bug 126: A held change lets a dispute in one region stop another

A model that tested the core found it. While a change that connects two regions was held, a dispute in one cost the other 189 cycles.

**Cause.** Workers prepare both as one region, so the fence, the halt and the recomputation covered both.

**First fix.** The managers roll such a change back before they start the recomputation. A revert stayed, because it may be the remedy. It still halted both regions, and so did a change that
was submitted during a recomputation.

**Fix.** A change that would connect a recomputing region to another stays queued until the resolution. A prepared revert goes back to the queue, in the log entry that starts the recomputation.
With two entries it could be prepared again in between.

**Cost.** The operator must submit a rolled-back change again. A connecting revert waits for the resolution, and its `reason` names the region.
That wait had no limit, and held up the later changes of its regions, which may be what ends the dispute. It now ends at the change's preparation timeout.
An automatic revert that has timed out counts as no attempt. It is submitted again after the dispute, if the workers still report the defect.

**Tests.** The three methods of `DefectiveVersionTest` that end in `ToAnotherRegion`, `changeThatWaitsForADisputeNamesIt` and `DisputeWaitTest`.
