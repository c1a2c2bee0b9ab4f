# Bug 230: a replay and a live replica wait for each other

**Found by** a model that tested earlier fixes. A region stopped for good, with every node up, when it loaded its cut shortly after a swap. `3c718a5`
has the bug too.

**Cause.** The fix of [bug 190](bug-190-replays-wait-for-each-other.md) added the components between the requested ones before it added their
producers. A component between such a producer and a requested one stayed outside the replay. The replay waited for it, and it waited for the
producer's replayed output.

**Fix.** Both rules are applied until neither adds a component.

**Test.** `ReplayTest.includesTheComponentsBetweenARequestedOneAndItsUnavailableProducers`.
