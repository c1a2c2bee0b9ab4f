# Bug 208: an earlier release's restore point of a lost state is restored

Found by a model that tested upgrades. Under an earlier release, a component lost its state, a change replaced it, and a cut followed. After the
upgrade, `revert --restore-state` succeeded, and the component started from its initial state.

**Cause.** The cut drops the failure, and with it the mark of bug 143. The managers then confirmed the digest of the placeholder's copies.

**Fix.** A replayed cut discards each unconfirmed restore point whose revision it drops with that mark. The migration of a snapshot discards an image if the
audit record has a loss of its component since the start of the replaced version, unless the failure of that loss shows that a cut lay between the change and it.
A component that has already started from such an image keeps it.

The first fix looked only at losses before the change. One between the change and its cut also replays the activation on a placeholder.

**Cost.** The migration discards a valid image if it cannot tell: the loss's audit line omits names, an older loss exists and the history no longer has the
replaced version (8 days), or a later loss has been ended by another change. A loss of all snapshots has usually taken the image too.

**Tests.** `FormatTwoStateLossTest`.
