# Bug 480: the network history lost running versions

Two regions activate independently, so the log can have a later activation tick before an earlier one. Each activation trimmed the history to the versions that had run
up to its own tick, and so dropped the other region's new ones. `replay` then failed for that region. If a dropped component commanded a substation, every request with a JAR
failed too, because the search for repacked JARs builds the running network from the history. A random test of concurrent changes on real processes had such an order at least twice in 70 changes.

The history is now trimmed only at its start. A manager that loads a stored history adds the running versions that it lacks, without their change's id.
A version that was dropped and has ended since cannot be restored, so `replay` still fails for its ticks until they expire.
