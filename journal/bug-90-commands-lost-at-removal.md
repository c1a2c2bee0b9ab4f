# Bug 90: a removed substation lost its commands in flight

**Found by** a model that tested the clients. The last three or four accepted cycles were late.

**Cause.** The Java client removed the binding as soon as the directory lacked the substation.

**Fix.** The binding stays for one deadline and the comparison window.

**Test.** `ClientSessionTest.removedSubstationReceivesItsCommandsInFlight`.
