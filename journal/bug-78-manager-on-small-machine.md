# Bug 78: a manager did not start with 2 GiB of memory

A model that tested the workers found it. With `-XX:MaxRAM=2g`, the manager's JVM failed to initialize.

**Cause.** `-XX:MaxNewSize=512m` left no old generation in a heap of a quarter of the memory.

**Fix.** The young generation is at most a quarter of the heap, which is the former limit on a machine with 8 GiB.

**Cost.** It can grow further on larger machines. Planning times were not measured again.

**Test.** `NodeJvmTest.leavesAManagerAnOldGenerationOnASmallMachine`.
