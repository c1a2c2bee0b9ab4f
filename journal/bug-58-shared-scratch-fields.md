# Bug 58: an uncommitted change corrupted live commands through a scratch field

**Found by** a model that tested the workers. 15 of 98 commands were wrong while changes were held and cancelled.

**Cause.** Live steps, rehearsals and shadow runs shared one `ComponentType` object, and one class loader, on different threads.

**Fix.** Each component object has its own type object. Unless `StaticScratch` shows that the author's static fields are only read, it also has its own
copy of the author's classes. That analysis follows each field's value through the operand stack, fields, calls and lambdas. A JDK method counts as a writer
unless `ReadOnlyCalls` lists it, and so does storing the value in an array or collection. A library is copied if it writes a static field without synchronization.

**Failed attempts.** The first version looked only at how a field is initialized, so an overwritten array literal stayed shared, as did a library's scratch space,
which a model that audited the promises found. A model that tested it found two regressions. An empty constant array counted as scratch space, and each copy then ran its static
initializers in its first live step, which took 0.5 s for 20 components. Those initializers also ran repeatedly against one shared library, whose counter
changed a command. So copies are initialized when they are loaded, and include the libraries whose static fields they write. Copying a library for a cache that it locks
made each activation of 20 components a second late.

Applying the strict rule to libraries would copy EJML and Commons Math for every component. There, only a known write counts.

**Still open:** the analysis misses lambdas of static initializers, and code behind a library class with a lock. Copies of 60 components made 2 s of cycles late, and 40 copies
of a 16 MiB constant exhausted the heap.

**Cost.** Fields of the type, and copied classes with all their constants, take memory once per component. Copied classes start uncompiled. The analysis
of a type that uses EJML took about 1 s on a busy machine, once per JAR and worker.

**Test.** `ScratchIsolationTest` and `StaticScratchTest`.
