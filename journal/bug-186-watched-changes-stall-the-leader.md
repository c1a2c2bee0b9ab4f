# Bug 186: a defect stalled the leader after many watched changes

A model that tested the operator's tools found it. With 210 watched changes of 50 components, one failing component made requests take up to 4.9 s.
The leader took healthy nodes for down, and refused the revert.

**Cause.** Since the fixes of bugs 129 and 151, each poll merged every watched change with every later one.

**Fix.** `RemainingEdits` merges only the edits of the defective component, and keeps the result until the next change is applied.

**Cost.** The leader indexes the kept edits once per applied change.

**Test.** `AutomaticRevertTest.defectAddsLittleWorkAfterManyWatchedChanges`.
