# Bug 276: a stack overflow in a class initializer is not repeated (open)

**Found by** a model that read the engine. It was shown in a unit test with a small stack, and not on a cluster.

**Cause.** A call that overflows is repeated on a large stack, but the JVM never runs an initializer again. Each later use of the class fails on that worker, and may succeed on one whose compiled code needs less stack. By reading, the same holds if `HeapGuard` refuses one of its allocations.

**Not fixed.** No fix was tried. The initializer cannot move to another thread, which would wait for the class. Initializing all classes early changes their constants (bug 259).
The remaining option is to move every component of the JAR to a new class loader in the middle of a step.

**Test.** `FailedInitializerTest.repeatsAnInitializerOnTheLargeStack` is expected to fail.
