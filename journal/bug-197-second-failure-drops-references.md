# Bug 197: A second failure drops the logged outputs

A model that tested the fix of bug 167 found it. A component with large outputs was failed while an earlier resolution's references were still logged. Its consumer lost every tick since the cut.

**Cause.** Whenever the replicas' histories differed, the managers concluded that some could not fetch a referenced payload, and dropped all references to end the dispute.

**Fix.** They drop them only if an earlier failure already covers the steps that they would fail. Each other resolution fails more steps, so the dispute still ends.

**Test.** `RecordingRetentionTest.secondFailureOfAComponentWithReferencedOutputs`.
