# Bug 257: a held change stops the cuts of a live region

A model that read the code suspected it, and the simulator and a real cluster showed it. A held change connected two regions, and all workers of one were down. The other completed no cut.

**Cause.** Cuts were planned for the regions with all uncommitted changes.

**Fix.** `CutPlanner` plans one for each applied region. Their cuts could already differ when the change was prepared.

**Cost.** While a change is in progress, each round of maintenance computes the applied regions once.

**Test.** `RecoveryAfterChangeTest.completesCutsWhileAHeldChangeConnectsTheRegionToAStalledOne`.
