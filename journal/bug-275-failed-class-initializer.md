# Bug 275: the first use of a class whose initializer fails differed from later ones

**Found by** a model that read the engine. With a static initializer that throws `AssertionError`, a step that catches it produced a command, and the next step with the same input failed.
An initializer that exhausted its budget started a back-off in the component's state only the first time. A restarted replica has its first time at another tick.

**Cause.** The JVM passes an `Error` from an initializer on unchanged, and throws `NoClassDefFoundError` at each later use.

**Fix.** An instrumented initializer wraps such an error in `ExceptionInInitializerError`. Both are linkage errors, which fail the step, cannot be caught, and start no back-off. Errors of the machine are not wrapped (bug 276).

**Cost.** A component can no longer catch the error at the first use.

**Test.** `FailedInitializerTest.failsTheFirstUseLikeLaterOnes`.
