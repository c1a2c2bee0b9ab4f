# Bug 231: A change stops a healthy region while another region's gateways are down

A model that tested the core found it. A change made a command read a component that only another region's delayed input had read. The command then waited until that region's gateways ran again.

**Cause.** The barrier of [bug 32](bug-32-commands-after-disputed-tick.md) took the other region's link as its predecessor.

**Fix.** A barrier waits only for groups of its own region, or for its reader's group. A component that only links read counts as unread, so a resolution keeps its steps if later values depend on them.

**Cost.** If that component's replicas differ just before the change, its steps count instead of failing. `EpochBarrierTest.formerDelayedProducerGivesNoCommandFromFailedSteps` now expects that history.

**Test.** `EpochBarrierTest.formerDelayedProducerGivesCommandsWhileItsReadersGatewaysAreDown`.
