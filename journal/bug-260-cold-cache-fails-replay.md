# Bug 260: a cold static cache failed a replayed step

**Found by** a model that tested the clients. A step that used `IterativeLegendreGaussIntegrator` passed with a warm cache. After all workers had restarted, its replay exhausted the budget, and the managers failed the component.

**Cause.** The step that fills a static cache was charged for it. The fix of bug 218 covered only two such caches of Commons Math.

**Fix.** The caches of quadrature rules, Adams transformers and `DfpField` are filled under their own budget too. So is a lazy constant, `if (F == null) F = f();`, if `F` is private, no nested or enclosing class assigns it in another way,
and its class calls `f` for nothing else. That assignment calls a copy of `f`.

**Failed attempt.** The first fix gave `f` itself that budget. A model that tested it called `f` from another class, which then saw the year 1970 and one random number, and was never charged.

**Cost.** Each call of such a method can take as long as creating a component, also on a quadrature factory that the step has just created, or if `f` returns null.

**Still open:** any other cache in a field, such as a map. The loader cannot tell its misses from ordinary work, and work that is never charged would let a step run forever. A `DerivedCache` has no such difference.

**Test.** `LibraryTest.coldCacheFailsNoStepThatPassesWithAWarmOne`; `coldMapFailsNoStepThatPassesWithAWarmOne` is expected to fail. `chargesAFactoryCallThatComputesNoConstant` covers other callers.
