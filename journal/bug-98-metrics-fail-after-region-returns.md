# Bug 98: metrics fail after a region returns

Found by two models that tested changes and operations. `/metrics` returned 500 for seconds after a removed region was added again.

**Cause.** A removed region was listed until a cut retired it, so two samples had the same labels. A region could also keep the name of a
removed group.

**Fix.** Views list only regions with substations, and a region is named after its oldest group that has any.

**Test.** `HealthTest.removedRegionIsNotListedBesideItsSuccessor` and `regionIsNotNamedAfterARemovedGroup`.
