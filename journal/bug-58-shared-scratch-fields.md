# Bug 58: an uncommitted change corrupted live commands through a scratch field

**Found by** a model that tested the workers. 15 of 98 commands were wrong while changes were held and cancelled.

**Cause.** Live steps, rehearsals and shadow runs shared one `ComponentType` object, and one class loader, on different threads.

**Fix.** Each component object has its own type object. Unless `StaticScratch` shows that the author's static fields are only read, the author's classes are copied:
for live steps, for rehearsals, and for each thread that initializes records. A step acquires its copy, and moves its component to another one if an overrunning step holds it.
Migrations share two further copies, and shadow runs one. Each component of a type whose setup writes a static field has its own.

That analysis follows each field's value through the operand stack, fields, calls and lambdas, also those that static initializers create. A JDK method counts as a writer
unless `ReadOnlyCalls` lists it, and so does storing the value in an array or collection. Commons Math and EJML are copied only for a known write outside their caches.

**Failed attempts.** The first version looked only at how a field is initialized, so an overwritten array literal stayed shared, as did a library's scratch space,
which a model that audited the promises found. A model that tested it found two regressions. An empty constant array counted as scratch space, and each copy then ran its static
initializers in its first live step, which took 0.5 s for 20 components. Those initializers also ran repeatedly against one shared library, whose counter
changed a command. So copies are initialized when they are loaded, as far as bug 259 allows, and include the libraries whose static fields they write. Copying a library for a cache that it locks
made each activation of 20 components a second late.

A further model that tested it found that a copy for each component ran cold, which made 2 s of cycles late, and that 40 copies of a 16 MiB constant exhausted the heap.
It also corrupted commands through a static comparator, and through a library class that was trusted for its lock. The next one found that a stream in a static initializer
counted as a later writer, which copied constants for each component again, and that a lambda created inside a `forEach` was missed.
Applying the strict rule to libraries would copy EJML and Commons Math for every component. There, only a known write counts.

**Cost.** Fields of the type take memory once per component, and constants of copied classes about five times per worker, and three more times during a held change that migrates. Each copy starts uncompiled. The analysis
of a type that uses EJML took about 1 s on a busy machine, once per JAR and worker.

**Test.** `ScratchIsolationTest` and `StaticMutationAnalysisTest`.
