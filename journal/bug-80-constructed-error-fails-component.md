# Bug 80: one InternalError failed a component until the next change

**Found by** a model that tested the workers. After one `throw new InternalError`, 301 valid inputs failed.

**Cause.** Every `VirtualMachineError` counted as a failure of the machine.

**Fix.** Instrumented constructors mark such an error, which then only fails its step. The simulator's defective component had relied on the bug to
imitate a machine error; it now makes the JDK throw one.

**Test.** `DeterminismTest.errorThatComponentCodeConstructsFailsOnlyTheStep`.
