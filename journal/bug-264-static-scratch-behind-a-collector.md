# Bug 264: static scratch space stayed shared behind a collector

**Found by** a model that tested the clients. With one replica, the rehearsal of a change that was then cancelled corrupted an executed command. It is a variation of [bug 58](bug-58-shared-scratch-fields.md).

**Cause.** The loader did not see four kinds of write to a static object: by a function inside a `Collector` or `Comparator.comparing`; by an enum of which the code names only the class;
by a `toString` or `compareTo` that the JDK calls; and to an array that only the last branch of its initializer leaves empty.

**Fix.** `StaticScratch` passes static elements to the functions of all collectors or comparators once one of them gets any. It also follows `toString`, `compareTo`, `equals` and `hashCode` of the objects that static initializers create.
`ReachableCode` follows the class literal of an enum, and `TypeMutability` checks every branch.

**Wrong guess.** Commons Math prints vectors with a static `DecimalFormat`. A test with four threads passed without any fix, because that class locks its digits, so the fix for it was dropped.

**Cost.** More types get their own copy of their classes. A refused call in such an enum now refuses the JAR at admission.

**Test.** `StaticScratchTest`.
