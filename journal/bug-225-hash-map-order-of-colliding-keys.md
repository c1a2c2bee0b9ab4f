# Bug 225: keys with equal hash codes had another order on each replica

**Found by** a model that tested the clients. A step iterated over a `HashMap` whose keys were records of two bus numbers. Once tie lines collided with other branches, the replicas differed, and the managers failed the component.

**Cause.** In a bin that has become a tree, the JDK orders equal hash codes of keys that are not `Comparable` by the JVM's random identity hash. No instrumentation reaches that call.

**Fix.** Workers and commands run with `-XX:hashCode=3`, which numbers objects in the order in which they are first asked. Only that order matters to the tree. The objects of a new component and its constants are numbered when it is
created, up to 65,536 of them, so that earlier steps do not matter either.

A constant identity hash was rejected, because it makes the JVM's own tables linear. A generated `compareTo` would cover only records. Patching the JDK would not reach a run from source.

**Second fix.** From [semantics version 1](semantics-versions.md) on, hash collections iterate in insertion order. The first fix had left this open: keys that outlive a step but were not there at `create`, as in a `DerivedCache`, are numbered by their first collision. The JVM's counter also wraps after 2^31 objects, and is not atomic.
Numbering a cached value when it is derived would not cure it: a warm replica has numbered it before all keys of the step, and a cold one after those that have already collided. The JVM cannot number an object again.

**Cost.** An experimental JVM option, and one traversal of a component's fields when it is created.

**Test.** `HashOrderTest` and `DeterminismTest.keysWithEqualHashCodesHaveOneOrderAfterARestart`.
