# Bug 100: a lost warning and duplicate names

Found by a model that tested changes and reverts. An unproven revert gave no warning. A request with a `base` added two components with one
name, and the last won.

**Cause.** A plan's warnings reached only previews, which reverts lack. Edits were merged by name before validation.

**Fix.** The warnings are stored with the change, and `revert` and `history ID` print them. Both networks of such a request, and of a
rollout, are checked for duplicates first.

**Cost.** Up to 20 warnings per change stay in the audit record.

**Test.** `OperatorCommandsTest.revertShowsTheWarningsOfItsPlan` and `RequestValidationTest.refusesDuplicateNamesInARequestWithABase`.
