# Bug 188: one input stopped all workers through Gatherers.windowFixed

**Found by** a model that tested the clients. A step took the window's size from a corrupt input, and all three workers ran out of memory, again after a restart.

**Cause.** The window's array was not charged. Neither was the text that `StringBuilder.insert` or `replace` adds.

**Fix.** Both are charged as allocation.

**Test.** `JdkCallCostTest.keepsResultOfSmallCallAndAbortsLargeCall`.
