# Bug 232: On busy cores, a wiped gateway copies its history in the smallest pages

A model that tested the core found it. Beside four busy processes, a gateway copied 2,650 of 61,320 ticks in a minute.

**Cause.** Each page needs a scan of whole segments, whatever its size. Once that alone took 0.5 s, the pages shrank to 64 KiB, which multiplied the scans by 32.

**Fix.** The server reports its read time. The page size follows only the rest of the elapsed time, and the timeout allows for the read.

**Cost.** One field in node protocol 3.

**Test.** `DeliveryTest.historyPagesGrowAlthoughEachReadIsSlow`.
