# Bug 64: two groups get one name

Found by a model that tested changes and reverts. Two concurrent changes each created `group-mill-2`, and later changes stopped both
regions.

**Cause.** An automatic name was checked only against running groups, and a scope locks the name without its suffix.

**Fix.** Names of unfinished changes count as used. `ChangeDriver` refuses any plan that shares a group name with another transition, which
covers an explicit name too. Of two stored groups with one name, the newer is renamed by its next change.

**Test.** `ConcurrentChangesTest.automaticGroupNameDiffersFromThoseOfHeldChanges` and `refusesAGroupThatAHeldChangeCreatesAutomatically`.
