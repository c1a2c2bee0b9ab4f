# Bug 6: a backup after a region split held a state twice

Found by a model that tested the operator's tools. `restore` failed with "parts names a component twice".

**Cause.** The copy tracked regions by name, but a region splits at its next cut, within one epoch.

**Fix.** It tracks components, and a backup is published only if each has a state. A backup that already has such duplicates restores from
its later images.

**Cost.** None.

**Test.** `CutDownloadTest.copiesARegionThatSplitsOnlyOnce`.
