# A deterministic execution budget that numeric code can afford

## Problem

Java cannot stop a thread, and a timeout would fail a step on one replica but not on another. The loader must count work.
The target is under 20% overhead on numeric loops, with rehearsal and live steps running the same classes on different threads.

## Where the counter lives

| option | verdict |
| --- | --- |
| A static field | Wrong with two threads. Not built |
| A field of a per-thread object, decremented in each iteration | A store in every loop. Used only in constructors, where the verifier forbids the handler that the next option needs. Not measured |
| A local variable, checked at each backward branch and charged when the method exits | Built first |
| The same, but a branch-free counted loop is charged once, on entry | Chosen |

The guess was that C2 would remove the local check like an array bounds check, at no cost. Short vectorized loops still
paid for it. Time against the same class without instrumentation, as the minimum of alternating calls over 2 s, on JDK 25 and a
2-core VM that was also running builds:

| kernel | check at each backward branch | counted loops charged on entry (two runs) |
| --- | --- | --- |
| `a[i] += s * b[i]`, 1,000 doubles a call | 1.53 | 1.12, 1.07 |
| Dot product, 1,000 doubles a call | 1.05 | 1.01, 1.01 |
| EJML 64 × 64 matrix product | 1.25 | 1.20, 1.19 |
| EJML Cholesky solve, 236 unknowns | 1.05 | 0.94, 0.95 |

A ratio under 1 is a difference in what the JIT compiler chose, not a gain. The matrix product is at the limit; its inner
loops have only 64 iterations.

The first counted-loop version passed the unit tests and then failed on EJML. javac compiles the exit of an inner loop that ends
its outer loop's body as a backward branch, which the transform took for the inner loop's own. EJML is now part of the tests.

A method without loops, handlers or calls that could recurse, and with at most 128 instructions including its callees, is not
instrumented, so accessors stay inlinable.

## Scale

The limit is 1,000,000 iterations plus 10,000 per declared microsecond. An infinite multiply-and-shift loop with `wcet_us: 25`
was cut off after 10 to 13 ms in its first call, which includes on-stack compilation, and usually after 2.7 to 4 ms later on. Two of
15 later calls took 19 and 28 ms on the shared machine.

A frame compares its counter with the budget that remained at its entry, and charges it at exit. A recursion in which every
frame loops can therefore overshoot by up to the call depth. That is still bounded and deterministic.

## Determinism

- Which step triggers a class initializer differs between workers, so an initializer gets its own meter.
- A failed initializer throws one error the first time and another afterwards. So handlers never see a `LinkageError`, a
  `VirtualMachineError` or the budget's error.
- javac emits `finally` ranges that cover their own handler. A check inside the handler would loop forever, so exception
  tables point to trampolines outside every range.

## Refusing calls

Refusing every class that names a forbidden method would refuse EJML, whose matrix classes have `print` methods and which has
a thread pool. So only reachable code in the author's own packages refuses a type, and elsewhere the call aborts when reached.
The reachability search also gives the list of classes to load in advance: 89 for a Cholesky solver, 0.8 to 0.9 s in a cold JVM.
Loading `probe` took 126 to 165 ms, once per process.

Clocks are allowed. `probe` needs one for `busy_us` and for its `nondeterministic` fault, and gets no exemption. A calibrated
loop would have burnt a different time in the interpreter than in compiled code.

## Work inside the JDK

JDK classes are not instrumented, so one call of `BigInteger.pow`, or a regular expression that backtracks, could hold a worker
for hours. A loop around a linear call cost one iteration per call.

| option | verdict |
| --- | --- |
| Load renamed, instrumented copies of the JDK's classes | Not built. The SDK passes `String` and `List`, and intrinsics would be lost |
| Allow only methods of constant cost | Not built. It refuses EJML and every parser |
| Charge a list of known slow methods | The first version. Whatever the list missed was free |
| A table whose last line charges one pass over all operands | Chosen. A missing line undercharges only a method that is worse than linear or takes a size |

Sizes do not bound regular expressions or streams. The first read their input through a charging `CharSequence`. The second get a
charging filter after each stage, which also made infinite streams safe to allow. Charging `range(0, n)` by its size would have
failed a valid `findFirst`.

`JdkCallCostTest` has 41 ways to do unbounded work in the JDK. With `wcet_us: 25` and the baseline compiler, 39 were cut off within
15 ms of CPU time. Hash collisions took 32 ms. `replaceAll` with a growing replacement took 79 ms, until each copied character was charged.

## Cost to the estimator

The goal was under 20% for state access and the budget together. One step of the 118-bus estimator under the baseline compiler,
as the minimum over 3 s on a shared 2-core VM:

| variant | before | after |
| --- | --- | --- |
| Plain arrays | 32 µs | |
| Tables | 50 µs | 52 µs |
| Tables and budget | 82 µs | 55 and 59 µs |

The guess was that reading a thread-local in each metered call was the whole cause. The profile showed a second one: the charge on
entry to a counted loop was a call, which the baseline compiler did not inline, inside a sparse solver whose loops have a few iterations.
Three changes were measured together: that charge is now inline bytecode; meters are cached in an array indexed by thread id, which
threads do not contend for; and short methods stay unmetered when they call short methods of other classes.

What remains is state access: bounds checks, `VarHandle` and `MemorySegment` code that this compiler does not fold, and the undo log.
