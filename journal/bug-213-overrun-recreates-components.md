# Bug 213: one overrun makes the other components of its type late

**Found by** a model that tested the fix of bug 58, which caused it. 41 components had static scratch space and a slow `create`. After one overran,
the others were late by up to 3.3 s.

**Cause.** By reading, they share one copy of their classes. While the overrunning step holds it, each is created again in another copy, inside its
live step.

**Fix.** None was tried. The objects in the second copy would have to be created beforehand, off the event loop.

**Test.** `ScratchIsolationTest.overrunningStepRecreatesNoOtherComponent` is expected to fail.
