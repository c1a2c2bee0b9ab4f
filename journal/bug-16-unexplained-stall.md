# Bug 16: a single fault sometimes causes a stall

**Found by** the model that ran the fault scenarios. It lasts 0.25 to 0.5 s; see [those runs](runs-against-the-release.md).

**Cause.** Not known. Bug 17 was one candidate, and is fixed.

**Fix.** None was tried. The next step is to record where each late tick waited.

**Test.** None, because no trigger is known.
