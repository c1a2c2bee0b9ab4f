# Bug 17: a full collection made a tick late during a fault

**Found by** the model that ran the fault scenarios. A pause of 140 ms on one worker, while another recovered, cost about 330 cycles.

**Cause.** A node inferred a fault from its own promotion rate, which need not show one.

**Fix.** Each poll of the leader says whether every node of that role is up and caught up. Otherwise only an urgent collection runs. A fault that
begins during a collection, or before the leader detects it, can still cost a tick.

**Cost.** During a long fault, a node can hold up to 1 GiB of garbage. The polls have one more field.

**Test.** `FullCollectionPolicyTest.collectsOnlyUrgentlyWhileAPeerIsDown`.
