# Bug 110: a substation reported late cycles for another region

**Found by** a model that tested the guards. Its own name with another group's id made that region degraded.

**Cause.** Only the name of a binding was authorized.

**Fix.** A group counts reports only for substations that its plans have named.

**Test.** `ClientSessionTest.groupCountsLateReportsOnlyForItsOwnSubstations`.
