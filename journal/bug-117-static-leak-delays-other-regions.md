# Bug 117: a large static leak makes other regions late

**Found by** a model that tested the workers. While a step adds 5 MB to a static queue, another region on its workers misses cycles: 39 of 600 in one
run of `3c718a5` on two cores.

**Cause.** In that run, 92 of 339 young collections took over 60 ms, and up to 129 ms. They freed almost nothing, although the leaking classes had
been replaced. Static fields stay reachable until a full collection unloads their class, so each young one copied the leaked arrays.

**Fix.** After it has replaced a component's own classes, the worker clears their static fields. In one run each on four shared cores, the other region missed 18 of 800 cycles
before and none after. A young collection took 19 ms on average before and 6 ms after, and no full one was left.

**Test.** `ScratchIsolationTest.replacedClassesKeepNoLeakedMemoryReachable`.
