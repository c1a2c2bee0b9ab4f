# Bug 216: further JDK calls differed between replicas

**Found by** a model that read the loader, and confirmed by running the calls in several processes. A model that tested the clients got wrong commands from the shared array.

| call | cause | fix |
| --- | --- | --- |
| `ZoneId.SHORT_IDS`; the available locales, currencies, time zones and calendar types; `RandomGeneratorFactory.all` | Their order differs in each process | They are sorted |
| Two-digit years in `Date.parse` and `MessageFormat` | The century followed the real clock | They mean 1950 to 2049 |
| `SecureRandom` from a `RandomGeneratorFactory` with a byte seed | It adds the machine's entropy | The call throws, as with a long seed |
| A library's static array that `getDoubles`, a buffer or a reader fills | Only array stores and a few JDK methods counted as writes, so it stayed shared | These calls count too. Outside Commons Math and EJML, so does any use that is not known to only read |
| A subclass of `OutOfMemoryError` whose `fillInStackTrace` throws the object | It was not yet marked as the component's, so it counted as an error of the machine | No class of a JAR counts as one. The simulator, which injected errors this way, calls an uninstrumented class |

`Currency` compares its cutover dates with the real clock. The only one in JDK 25 is 2025-12-31, so replicas cannot differ by it, and nothing was changed.

**Test.** In `DeterminismTest`, the cases `catalogs`, `parsedCentury`, `secureRandom` and `errorSubclass`. In `StaticMutationAnalysisTest`, `WritesInLibraryBySdkCall`, `WritesInLibraryByJdkCall` and `WritesInLibraryThroughAnArray`.
