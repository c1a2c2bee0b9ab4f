# The one-hour run

One run of `scripts/soak-test` at commit `5b1d998`; docs/performance.md has its figures. It did not pass, for three reasons.

## The verifier reported 19,245,800 wrong commands

The first is in second 1,209 of the load, which is also the first second with a late cycle. Every command before it is confirmed.

The likely cause is in the rig. It reads the absent delayed inputs from the result log after the load, and the small disk had limited that log
to about 25 minutes. The history lists no absent input at all, although 122,325 cycles were late, and the tick before the first mismatch took 162 ms. One missing entry changes
the expected state of a component for good, and delayed inputs spread that to other regions. This is an inference: the entries are gone, so the
last 40 minutes cannot be verified. The rig should collect them during the run, and fail clearly if a range has expired.

## A minute of late cycles

121,310 of the misses came in seconds 1,473 to 1,539. They began 24 s after the last fault. The result logs reached their limit at about
second 1,430, and three gateways shared one disk with another test, so stalled fsyncs are the guess. Later deletions cost nothing.

## Gateway memory

A gateway that never restarted grew by about 2 MiB a minute in the first half hour. The two that had recovered from an empty or old disk were near 900 MiB by then.
The guess is promoted garbage: the heap has no limit below the JVM's default, so it grows instead of being collected. No collector log was kept.
