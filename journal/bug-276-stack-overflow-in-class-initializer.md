# Bug 276: a stack overflow in a class initializer is not repeated

**Found by** a model that read the engine. It was shown in a unit test with a small stack, and not on a cluster.

**Cause.** A call that overflows is repeated on a large stack, but the JVM never runs an initializer again. Each later use of the class fails on that worker, and may succeed on one whose compiled code needs less stack. By reading, the same holds if `HeapGuard` refuses one of its allocations.

**Rejected.** The initializer cannot move to another thread, which would wait for the class. Initializing all classes early changes their constants (bug 259). Marking the loader when the overflow passes
through an initializer needs stack at the moment when there is none, and marking it later races with a thread that was waiting for the class.

**Fix.** The loader records the opposite: the initializers that have failed as they do on every replica. It does so before the JVM marks the class, and an overflow while it records leaves no record, which is right.
The use of any other class that the JVM cannot initialize is a `CorruptClassesError`. The JAR's types are then loaded again, and each component that meets the error moves to the new classes and repeats its step on the large stack.

**Cost.** That step waits for the loading. A converter or record initializer that meets the error ends as any error of the machine does, and is not repeated in new classes.

**Test.** `FailedInitializerTest.repeatsAnInitializerOnTheLargeStack`.
