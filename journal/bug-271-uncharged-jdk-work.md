# Bug 271: some work inside the JDK escapes the budget

**Found by** a model that reread the documents, which listed it as a limit, and shown in a unit test. A regular expression with 22 optional alternatives tries four million paths on an empty text, within a budget of one million iterations.
Each further group doubles that, so such a step can stall its region without a limit.

**Cause.** JDK code is not instrumented. A regular expression is charged through the characters that it reads, and this one reads none. Colliding JDK keys, `TreeSet` ranges, and the JDK calls of methods that would outgrow the JVM's size limit are undercounted too.

**Open.** No fix was tried. The matcher calls no component code on those paths, so only an instrumented copy of `java.util.regex` could count them. A timeout would fail different steps on different replicas.

**Test.** `UnchargedWorkTest.abortsBacktrackingThatReadsNoCharacter` is expected to fail.
