# Bug 127: a preview ignores an import

Found by a model that tested the operator's tools. `apply --state` of an old version with its own exported state was refused, because that
version cannot take over the running state.

**Cause.** The preview planned a handover, as if no state were imported.

**Fix.** It plans the replacement, as the change itself does. Such a component is listed as removed and added.

**Test.** `RestoringRevertTest.previewPlansTheImport`.
