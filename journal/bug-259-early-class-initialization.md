# Bug 259: copied classes were initialized early, and had other constants

**Found by** a model that tested the clients. After the upgrade, a component with static scratch space computed a threshold of -0.5 Hz instead of 48.5 Hz, and no longer tripped.

**Cause.** The fix of bug 58 initialized all classes of a copy when it was loaded, in the order in which they are reachable. That entered a cycle of initializers at another class,
and ran a lazy holder before `create` had assigned its setting.

**Fix.** `InitializationOrder` selects the classes whose early initialization no code can observe. Their initializers, and those that they trigger, are in no cycle, and access
only constants of other classes: immutable fields, or final ones whose content `StaticScratch` proves that nothing modifies. The JVM initializes the rest at their first use, as in the last release.

**Failed attempt.** The first fix took every array of another class for a variable. A model that tested it had a table computed from such coefficients: each change built it in 20 live steps, which were 0.5 s late.
The second analyzed all code once per field, so `apply` took 50 s with an enum of 300 constants. It now does so per class, and per field only for the literals of a class that modifies one. Only a real run shows that.
The second also trusted `get` of a map in access order, and `next` of an iterator.

**Cost.** Any other initializer can run in a live step, once for each copy. If `create` modifies a static field, that is once for each component and change.
Unless a field is an array literal, one modified field makes all mutable fields of its class count as variables, since they can be aliases.

**Test.** `InitializationOrderTest`.
