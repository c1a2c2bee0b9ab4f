# Bug 171: a repeated export id returns another component's state

Suspected by a model that read the code, and shown in the simulator. An API client that used the id of an open export for another component got the first one's state.

**Cause.** A worker took every known id for a repetition.

**Fix.** It refuses the id if the component differs.

**Test.** `WrongSavedStateTest.refusesTheIdOfAnotherComponentsExport`.
