# Bug 264: static scratch space stayed shared behind a collector

**Found by** a model that tested the clients. With one replica, the rehearsal of a change that was then cancelled corrupted an executed command. It is a variation of [bug 58](bug-58-shared-scratch-fields.md).

**Cause.** The loader did not see four kinds of write to a static object: by a function inside a `Collector` or `Comparator.comparing`; by an enum of which the code names only the class;
by a `toString` or `compareTo` that the JDK calls; and to an array that only the last branch of its initializer leaves empty.

**Fix.** `StaticScratch` passes static elements to the functions of all collectors or comparators once one of them gets any. It also looks for writes in `toString`, `compareTo` and `equals` of the author's static objects.
`ReachableCode` follows the class literal of an enum, and `TypeMutability` checks every branch.

**Failed attempt.** The first version also counted `hashCode`, libraries and values that merely escape, and blamed `create` for them. A model that tested it found that an ordinary `hashCode` gave each component its own copy of all constants, so an upgrade ran out of heap.

**Wrong guess.** Commons Math prints vectors with a static `DecimalFormat`. A test with four threads passed without any fix, because that class locks its digits, so the fix for it was dropped.

**Second fix.** If `create` made the JDK call such a method, it could still run beside another thread's use of the object. Each component now gets its own classes if such a method has a known write,
and `create` reads any mutable object from a static field. Both conditions are rare, and `hashCode` still does not count.

**Cost.** More types get their own copy of their classes. A refused call in such an enum now refuses the JAR at admission.

**Test.** `StaticMutationAnalysisTest`.
