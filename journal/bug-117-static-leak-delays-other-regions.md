# Bug 117: a large static leak makes other regions late

**Found by** a model that tested the workers. While a step adds 5 MB to a static queue, another region on its workers misses cycles: 39 of 600 in one
run of `3c718a5` on two cores.

**Cause.** In that run, 92 of 339 young collections took over 60 ms, and up to 129 ms. They freed almost nothing, although the leaking classes had
been replaced. The likely reason is that static fields stay reachable until a full collection unloads their class.

**Fix.** None was tried.

**Test.** None; it needs a real collector and real time.
