# Bug 34: draining during a held change lost its restore point

Found by a model that tested the operator's tools. After the commit, no worker had the image.

**Cause.** The holders were fixed when the change was planned, and only holders saved the state.

**Fix.** `SavedStateLayout` assigns a restore point without a digest to the current hosts of its component.

**Cost.** None.

**Test.** `RestorePointDurabilityTest.savesAComponentThatWasDrainedWhileItsRemovalWasHeld`.
