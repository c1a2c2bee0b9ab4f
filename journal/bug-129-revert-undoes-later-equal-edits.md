# Bug 129: a revert undoes later equal edits

Found by a model that tested the operator's tools. A revert undid a value that later changes had replaced and set again, and removed a later
component of the same name.

**Cause.** "Edited again" was judged by comparing values.

**Fix.** The reverted edits first lose every field and entry that a later change has edited, unless that change is reverted. Automatic
reverts use the same edits to attribute a defect.

**Cost.** Only kept edits count, which caused bug 173.

**Test.** `RevertTest.keepsLaterEditsThatHaveTheRevertedValues`.
