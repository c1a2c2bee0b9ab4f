# Bug 653: a power loss widens a dispute to its region

**Found by** a model that cut the power of all nodes at each step of a dispute. In three trials that did so while the workers were comparing their hashes, deterministic components beside the defect lacked commands too, once for 55 accepted ticks. No value was wrong.

**Likely cause,** by reading. The history hashes are in memory. Without them the leader finds no component that differs, so it stops the producers of the reported ones, and all their consumers.

**Still open.** It needs a power loss at the moment at which nondeterministic code starts a dispute, and no fix was tried.

**No test.** Three simulated power losses, 4 and 30 ms after the dispute was proposed and with two kinds of defect, stopped only the defect and its consumer. So the cause above is not confirmed.
