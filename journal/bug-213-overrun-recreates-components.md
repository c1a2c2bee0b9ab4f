# Bug 213: one overrun makes the other components of its type late

**Found by** a model that tested the fix of bug 58, which caused it. 41 components had static scratch space and a slow `create`. After one overran,
the others were late by up to 3.3 s.

**Cause.** They share one copy of their classes. While the overrunning step held it, each was created again in another copy, inside its live step.

**Fix.** A live component of such a type is created in both copies when it is loaded, and a step switches between those objects. The same run then had no late cycle.
An object in any further copy is kept too. Spare objects are softly reachable, so they cannot exhaust the heap.

**Still open:** while two steps of one type overrun at once, the other components are created in a third copy, once each. Waiting for a copy instead would make them late for
as long as the overruns recur, and each further prepared copy takes the constants and the creation time again.

**Cost.** Such a component is created twice, and its instance fields take twice the memory while the heap has room.

**Test.** `ScratchIsolationTest.overrunningStepRecreatesNoOtherComponent`; `twoOverrunningStepsRecreateNoOtherComponent` is expected to fail.
