# Bug 199: the named groups of a regular expression had another order on each worker

**Found by** a model that listed the JDK's callers of clocks, seeds and randomized collections.

**Cause.** `namedGroups`, `Charset.aliases` and `Locale.getISOCountries` return collections of `Map.copyOf` or `Set.of`, whose order the JDK draws in each process.

**Fix.** Their results are sorted.

**Wrong guess.** `Chronology.dateNow` reads the real clock, but the loader refuses all of `java.time.chrono`.

**Test.** `DeterminismTest.computesOneValueInEveryProcess`.
