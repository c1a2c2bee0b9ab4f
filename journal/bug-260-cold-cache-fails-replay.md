# Bug 260: a cold static cache failed a replayed step

**Found by** a model that tested the clients. A step that used `IterativeLegendreGaussIntegrator` passed with a warm cache. After all workers had restarted, its replay exhausted the budget, and the managers failed the component.

**Cause.** The step that fills a static cache was charged for it. The fix of bug 218 covered only two such caches of Commons Math.

**Fix.** The caches of quadrature rules, Adams transformers and `DfpField` are filled under their own budget too. So is a lazy constant, `if (F == null) F = f();`, if `F` is private, no nested or enclosing class assigns it in another way,
and its class calls `f` for nothing else. That assignment calls a copy of `f`.

**Failed attempt.** The first fix gave `f` itself that budget. A model that tested it called `f` from another class, which then saw the year 1970 and one random number, and was never charged.

**Cost.** Each call of such a method can take as long as creating a component, also on a quadrature factory that the step has just created, or if `f` returns null.

**Second fix,** for any other cache in a field, such as a map. The loader cannot tell its misses from ordinary work, and work that is never charged would let a step run forever. So the outcome is now defined by the
cost with full caches. A step runs for up to 8 budgets. If it used more than one, it is undone and repeated with one. A warm replica that passes has a cost of at most one budget, so the repetition on a cold one passes too.
A step that is too long with full caches fails on both. This is part of [semantics version 1](semantics-versions.md).

Two simpler designs were rejected on paper. An allowance for the first steps after a load only moves the boundary at which warm and cold replicas differ. Aborting at one budget, and then filling the caches in
a longer run, would let that run read a half-filled cache.

An infinite loop now takes 8 budgets, during which its fragment waits. That is why the factor is not larger, and why the built-in types, which have no such caches, get no allowance.
The limit that remains is a step that reads more than 7 budgets of work which earlier steps have cached.

**Test.** `LibraryTest.coldCacheFailsNoStepThatPassesWithAWarmOne`. `chargesAFactoryCallThatComputesNoConstant` covers other callers. Two tests of `CacheAllowanceTest` are expected to fail: one for that limit, and one for semantics version 0.
