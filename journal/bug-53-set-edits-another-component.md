# Bug 53: `set` edits another component

Found by a model that tested changes and reverts. `set 'relay-1&2'` edited `relay-1`.

**Cause.** The HTTP server decoded the query before it split it at `&`.

**Fix.** It splits the raw query, and decodes each value. That also corrects the search.

**Test.** `OperatorCommandsTest.setEditsAComponentWhoseNameHasQueryDelimiters`.
