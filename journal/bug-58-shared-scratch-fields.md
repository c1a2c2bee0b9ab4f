# Bug 58: an uncommitted change corrupted live commands through a scratch field

**Found by** a model that tested the workers. 15 of 98 commands were wrong while changes were held and cancelled.

**Cause.** Live steps, rehearsals and shadow runs shared one `ComponentType` object, and one class loader, on different threads.

**Fix.** Each component object has its own type object. If `StaticScratch` finds a static field that is evidently no constant, it also has its own
copy of the author's classes.

A model that tested the fix found two regressions. An empty constant array counted as scratch space, and each copy then ran its static initializers in its first live step,
which took 0.5 s for 20 components. Those initializers also ran repeatedly against one shared library, whose counter changed a command. Fewer fields count now, copies are
initialized when they are loaded, and libraries with static state are copied too.

**Still open:** a static field that is initialized like a constant, by an array literal or by the author's own method, stays shared even if steps
overwrite its content. Bytecode does not show that without an escape analysis. A class loader for every component would cure it, but each of 2,400
components would then be compiled separately, and each swap would start in the interpreter. That was not measured.

**Cost.** Fields of the type, and static scratch space, take memory once per component. Copied classes start uncompiled.

**Test.** `ScratchIsolationTest`; `componentsShareNoOverwrittenConstant` is expected to fail.
