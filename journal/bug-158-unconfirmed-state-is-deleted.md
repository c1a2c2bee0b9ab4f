# Bug 158: a later wave deleted state that nobody had confirmed

A model that tested changes suspected it. `rollout start` asks about the state that its preview deletes. If another change gives a
component a table before its wave, that wave deleted the table without `--yes`. So could a queued `apply` or `set`.

**Cause.** Only the command compared the deletions with the confirmation, and only once.

**Fix.** Without `--yes`, the request names the components whose loss was confirmed, in `deletable_components`. The managers refuse a change or
wave whose plan deletes state of another.

**Cost.** One field in log format 3.

**Test.** `RolloutTest.laterWaveDeletesNoUnconfirmedState`.

A model that read this fix suspected two gaps, and tests showed them. Confirming one table admitted the loss of any other of that component, and an imported state could replace a component
that was added after the preview. The request now names tables, and only the imports that the preview replaces (`laterWaveDeletesNoUnconfirmedTable`, `ChangeOptionsTest`).
