# Bug 73: an empty id blocks its region

Found by a model that tested changes and reverts. A change held with `--id ""` could be neither committed nor cancelled.

**Cause.** Ids were not checked, and no URL path can name an empty one.

**Fix.** Changes, reverts and rollouts are refused if a path cannot name their id: if it is empty, not valid Unicode, or over 10,000
characters. The leader ends a stored, uncommitted change with an empty id.

**Test.** `RequestValidationTest`.
